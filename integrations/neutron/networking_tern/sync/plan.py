"""The operations of one change, and what takes the place of each that Tern refuses."""
from typing import Iterable, Iterator, NamedTuple

from networking_tern import model
from networking_tern.model import Fields, Key
from networking_tern.sync.comparison import Pair
from networking_tern.translate import addresses, routers, uplinks


class Step(NamedTuple):
    op: str
    fields: Fields


def _steps(kind: str, pair: Pair) -> Iterator[Step]:
    """What Neutron wants, and then ever less. To leave a refused resource as it is would keep what was revoked."""
    wanted, held = pair.wanted or {}, pair.held or {}
    # What remains of a subnet or an external network is only enough for a patch.
    if wanted and not (kind in (model.SUBNET, model.EXTERNAL_NETWORK) and pair.problem and 'cidr' not in wanted):
        yield Step('put', wanted)
        # IPv4 does not wait for IPv6.
        if kind == model.SUBNET and wanted.get('cidr6') and not held.get('cidr6'):
            yield Step('put', {**wanted, 'cidr6': None})
    if pair.listed_pairs:
        wanted = {**wanted, 'allowed_address_pairs': pair.listed_pairs}
        yield Step('put', wanted)
    if wanted.get('ip6') and not held.get('ip6'):
        pairs = [each for each in wanted['allowed_address_pairs'] if addresses.is_ipv4(each['ip'])]
        yield Step('put', {**wanted, 'ip6': None, 'allowed_address_pairs': pairs})
    if pair.stray or (held and kind in (model.FLOATING_IP, model.BALANCER)):
        yield Step('delete', {})
    if pair.while_used:
        wanted = pair.while_used
        yield Step('put', wanted)

    def kept(field: str) -> Fields:
        return {field: [item for item in wanted.get(field, ()) if item in held.get(field, ())]}

    if kind == model.GROUP:
        yield Step('put', kept('rules'))
    elif kind == model.ROUTER:
        yield Step('put', {**routers.BARE, **wanted, **kept('routes')})
        yield Step('put', {**routers.BARE, 'routes': wanted.get('routes', [])})
        yield Step('put', routers.BARE)
    elif kind == model.SUBNET and held:
        for router in dict.fromkeys((wanted.get('router'), None)):
            if held.get('cidr6') not in (None, wanted.get('cidr6')):
                yield Step('patch', {'router': router, 'cidr6': None})
            yield Step('patch', {'router': router})
    elif kind == model.EXTERNAL_NETWORK and held:  # Neutron may have given its former VLAN to another network.
        yield Step('patch', {field: wanted.get(field) for field in uplinks.OWN_SEGMENT})
        yield Step('patch', uplinks.OWN_SEGMENT)
    elif kind == model.PORT:
        # These need floods, which a cluster in mid-upgrade or a wide project lacks. The guest keeps its own address.
        if wanted.get(model.ANTI_SPOOFING) is False:
            yield Step('put', {name: value for name, value in wanted.items() if name != model.ANTI_SPOOFING})
        if wanted.get('allowed_address_pairs', []) != kept('allowed_address_pairs')['allowed_address_pairs']:
            yield Step('put', {**wanted, **kept('allowed_address_pairs')})
        if wanted:
            yield Step('put', {**wanted, 'migrating_to': None})
        if held and wanted.get('hostname') and not held.get('hostname'):  # A name takes rules, and is worth no outage.
            yield Step('put', {**wanted, 'migrating_to': None, 'hostname': None})
        if held:
            yield Step('patch', {'enabled': False, 'security_groups': []})


class Plan:
    def __init__(self, project: str, cloud: str, pairs: dict[Key, Pair]) -> None:
        self._project = project
        self._cloud = cloud
        self.pairs = pairs
        self.refusals = {key: pair.problem for key, pair in pairs.items() if pair.problem}
        self._options = {key: _steps(key.kind, pair) for key, pair in pairs.items() if not pair.agrees}
        self._chosen: dict[Key, Step] = {}
        for key in self._options:
            self._advance(key)

    def refuse(self, key: Key, reason: str) -> None:
        self.refusals.setdefault(key, reason)
        self._advance(key)

    def leave_out(self, field: str, among: Iterable[Key] = ()) -> bool:
        """Plans as if no resource, or none of those, wanted to gain that field. Tells whether any did."""
        wanting = [key for key in among or self.pairs if (pair := self.pairs[key]).wanted
                   and not (pair.held or {}).get(field) and pair.wanted.pop(field, None)]
        for key in wanting:
            self._chosen.pop(key, None)
            if not self.pairs[key].agrees:
                self._options[key] = _steps(key.kind, self.pairs[key])
                self._advance(key)
        return bool(wanting)

    def operations(self) -> dict[Key, Fields]:
        while lacking := self._lacking():
            for key, missing in lacking.items():
                self.refuse(key, f'it needs {missing}, which Tern does not have')
        # Of two resources that claim one value Tern blames the later, which should be the newcomer.
        order = sorted(self._chosen, key=lambda key: (self._chosen[key].op != 'delete', not self.pairs[key].held, key))
        return {key: self._operation(key, self._chosen[key]) for key in order}

    def costliest(self) -> Key:
        """The operation to give up for a limit that blames none. One that only takes away comes last."""
        def cost(key: Key) -> tuple[bool, bool, int]:
            held = self.pairs[key].held or {}
            added = sum(sum(item not in held.get(name, ()) for item in value) if isinstance(value, list)
                        else value != held.get(name) for name, value in self._chosen[key].fields.items() if value)
            return key.kind == model.GROUP and added > 0, not held and added > 0, added

        return max(self._chosen, key=cost)

    def _advance(self, key: Key) -> None:
        last = self._chosen.pop(key, None)
        step = next((step for step in self._options[key] if step != last), None)
        if step and (step.op == 'delete' or not self.pairs[key].has(step.fields)):
            self._chosen[key] = step

    def _lacking(self) -> dict[Key, Key]:
        return {key: named for key, step in self._chosen.items() for named in model.references(step.fields)
                if named not in self._chosen and not self.pairs[named].held}

    def _operation(self, key: Key, step: Step) -> Fields:
        operation: Fields = {'op': step.op, **key._asdict(), **step.fields}
        if key.kind != model.EXTERNAL_NETWORK:
            operation['tenant'] = self._project
        held = self.pairs[key].held or {}
        if 'revision' in held:  # An operator may have written it since, as to put a port in quarantine.
            operation['if_revision'] = held['revision']
        if step.op == 'put':
            operation['labels'] = {**held.get('labels', {}), model.OWNER_LABEL: self._cloud}
            if key.kind == model.EXTERNAL_NETWORK:
                operation['labels'][model.PROJECT_LABEL] = self._project
        return operation
