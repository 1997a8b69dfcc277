"""Sets what Neutron wants beside what Tern holds."""
import dataclasses
import json
from typing import Any, Callable, Iterable

from networking_tern import model, translate
from networking_tern.db import marks
from networking_tern.db.marks import Stage
from networking_tern.db.snapshot import Snapshot
from networking_tern.model import Fields, Key, Unsupported
from networking_tern.translate import pair_ranges, ports, scope, segments


@dataclasses.dataclass
class Pair:
    wanted: Fields | None
    held: Fields | None
    # If there is one, `wanted` is only the part that Tern can hold.
    problem: str = ''
    # Whether what is held has the owner's label, which a write by hand may have dropped.
    labelled: bool = True
    # A port's address pairs, without those that its ranges imply.
    listed_pairs: list[Fields] = dataclasses.field(default_factory=list)
    # For a stray copy of a group or router that Neutron still has, what it is while Tern's resources still use it.
    while_used: Fields | None = None

    @property
    def stray(self) -> bool:
        return self.held is not None and self.wanted is None and not self.problem

    @property
    def lost(self) -> bool:
        """Whether it is a stray that Neutron's database may have lost."""
        return self.stray and self.while_used is None

    @property
    def agrees(self) -> bool:
        return not self.problem and (self.held is None if self.wanted is None else self.has(self.wanted))

    def has(self, fields: Fields) -> bool:
        return self.held is not None and self.labelled and all(
            _plain(name, value) == _plain(name, self.held.get(name)) for name, value in fields.items())


def _plain(field: str, value: Any) -> Any:
    if isinstance(value, list) and field != 'dns_servers':
        value = sorted(json.dumps(item, sort_keys=True) for item in value)
    return value is False if field == model.ANTI_SPOOFING else value or None


def is_owned(resource: Fields, cloud: str) -> bool:
    return bool(resource.get('labels', {}).get(model.OWNER_LABEL) == cloud)


def compare(db: Snapshot, project: str, keys: Iterable[Key],
            read: Callable[[set[Key]], dict[Key, Fields]]) -> dict[Key, Pair]:
    """Compares those resources and all that they name, on either side.

    So a port never arrives before an earlier change of its group does, and a copy leaves with its last user.
    """
    pairs: dict[Key, Pair] = {}
    needed: set[Key] = set()
    due = asked = set(keys)
    while due:
        ports.load(db, (key.name for key in due if key.kind == model.PORT))
        held = read(due)
        named: set[Key] = set()
        for key in due:
            pair = pairs[key] = _pair(db, key, key in needed or scope.holds(db, project, key), held.get(key))
            if key not in asked and pair.wanted and pair.held and not pair.held.get(model.BROADCAST):
                pair.wanted.pop(model.BROADCAST, None)  # That rewrites all its ports, so no port's change tries it.
            needed.update(model.references(pair.wanted or {}))
            named.update(model.references(pair.held or {}), model.references(pair.while_used or {}))
        due = (needed | named) - pairs.keys()
    return pairs


def spare_strays(db: Snapshot, project: str, pairs: dict[Key, Pair]) -> None:
    """Leaves alone each stray that no mark accounts for, since Neutron's database may have lost it."""
    strays = {key for key, pair in pairs.items() if pair.lost}
    if not strays:
        return
    pending = [mark.key for owner in (project, marks.ANY_PROJECT) for mark in marks.oldest(db, Stage.SEND, owner)
               if mark.reason != marks.SPARING]
    changed = due = scope.reached_by(db, pending) & pairs.keys()
    named: set[Key] = set()
    while due:
        due = {other for key in due for other in model.references(pairs[key].held or {})} - named
        named |= due
    deleted = {mark.key for mark in marks.oldest(db, Stage.DELETED, marks.ANY_PROJECT)}
    stand_ins = {Key(model.ROUTER, key.name) for key in pairs if key.kind == model.SUBNET
                 and (key in changed or key not in strays)}
    strays -= changed | (named & (deleted | stand_ins))
    for key in strays - {mark.key for mark in marks.oldest(db, Stage.REFUSED, project)}:
        pairs[key].held = None


def _translated(db: Snapshot, key: Key, held: Fields | None) -> Pair:
    try:
        return Pair(translate.fields(db, key), held, translate.fault(db, key))
    except Unsupported as problem:
        return Pair(problem.remainder, held, str(problem))


def _pair(db: Snapshot, key: Key, belongs: bool, held: Fields | None) -> Pair:
    pair = _translated(db, key, held) if belongs else Pair(None, held)
    if pair.stray and key.kind in scope.COPIED and not scope.is_gone(db, key):
        pair.while_used = _translated(db, key, held).wanted or {}
    if key.kind == model.PORT and pair.wanted:  # Not in the translation, where a request would lock the whole subnet.
        pair.listed_pairs = pair_ranges.listed(db, pair.wanted)
        pair.wanted['allowed_address_pairs'] = pair.listed_pairs + pair_ranges.implied(db, key.name, pair.wanted)
    if pair.wanted and held and held.get('description') == segments.PRIVATE:  # It may have become external.
        pair.wanted = {'tenants': None, 'description': None, **pair.wanted}
    pair.labelled = is_owned(held or {}, db.cloud)
    if pair.stray and not pair.labelled:
        pair.held = None  # It is someone else's.
    if held and held.get('locked'):
        if pair.wanted and not held['enabled']:
            pair.wanted['enabled'] = False  # An operator has put the port in quarantine.
        if pair.stray and db.row('ports', id=key.name):
            pair.problem = 'an operator has locked it, so it stays for as long as Neutron has the port'
    return pair
