"""Which tenants hold a resource, and which resources a change reaches.

A tenant is a project that owns a network. Whatever is on that network follows it there, whoever owns it.
"""
from typing import Iterable, Iterator

from networking_tern import model
from networking_tern.db.snapshot import Snapshot
from networking_tern.model import Key
from networking_tern.translate import forwardings, ipv6, pair_ranges, policies, routers

_MEMBERS = ('FROM securitygroupportbindings b JOIN ports p ON p.id = b.port_id '
            'JOIN networks n ON n.id = p.network_id WHERE b.security_group_id = :name')
# These leave a tenant with no mark of their own, when its last resource stops naming them. Each has its table.
COPIED = {model.GROUP: 'securitygroups', model.ROUTER: 'routers'}
_PARENTS = {model.SUBNET: ('subnets', 'network_id', model.NETWORK),
            model.PORT: ('ports', 'network_id', model.NETWORK),
            model.FLOATING_IP: ('floatingips', 'fixed_port_id', model.PORT),
            model.BALANCER: ('portforwardings', 'internal_neutron_port_id', model.PORT)}


def holders(db: Snapshot, key: Key) -> set[str]:
    if key.kind in _PARENTS:
        table, column, kind = _PARENTS[key.kind]
        parent = getattr(db.row(table, id=key.name), column, None)
        if not parent and key.kind == model.FLOATING_IP:
            return {project for row in forwardings.of(db, key.name)
                    for project in holders(db, Key(model.BALANCER, row.id))}
        return holders(db, Key(kind, parent)) if parent else set()
    if key.kind == model.ROUTER:
        return routers.projects(db, key.name) or holders(db, Key(model.SUBNET, key.name))
    if key.kind == model.GROUP:
        return {project for name in _with_referrers(db, key.name)
                for project in db.column(f'SELECT DISTINCT n.project_id, BINARY n.project_id {_MEMBERS}', name=name)}
    return {network.project_id for network in db.rows('networks', id=key.name)}


def holds(db: Snapshot, project: str, key: Key) -> bool:
    if key.kind == model.GROUP:
        return any(db.query(f'SELECT 1 {_MEMBERS} AND n.project_id = BINARY :project LIMIT 1',
                            name=name, project=project) for name in _with_referrers(db, key.name))
    return project in holders(db, key)


def is_gone(db: Snapshot, key: Key) -> bool:
    """Whether it is a group or a router that Neutron does not have."""
    return key.kind in COPIED and not db.row(COPIED[key.kind], id=key.name)


def has_members_on(db: Snapshot, group: str, network: str) -> bool:
    return bool(db.query(f'SELECT 1 {_MEMBERS} AND n.id = :network LIMIT 1', name=group, network=network))


def _with_referrers(db: Snapshot, group: str) -> Iterator[str]:
    """A tenant has a copy of each group of its ports, and of each group that a copy's rules name."""
    found = [group]
    for name in found:
        yield name
        found += {rule.security_group_id for rule in db.rows('securitygrouprules', remote_group_id=name)} - set(found)


def meant_by(db: Snapshot, key: Key) -> set[Key]:
    """The resources that a mark stands for."""
    if key.kind == model.ADDRESS_GROUP:
        rules = db.rows('securitygrouprules', remote_address_group_id=key.name)
        return {Key(model.GROUP, rule.security_group_id) for rule in rules}
    if key.kind == model.QOS_POLICY:
        return {Key(model.PORT, port.id) for port in policies.ports_under(db, key.name)}
    if key.kind == model.NETWORK_PORTS:
        return {Key(model.PORT, port.id) for port in db.rows('ports', network_id=key.name)}
    return {key} if key.kind in model.KINDS else set()


def reached_by(db: Snapshot, marked: Iterable[Key]) -> set[Key]:
    """The marked resources, and those whose translation reads them."""
    keys = {key for mark in set(marked) for key in meant_by(db, mark)}

    def names(kind: str) -> list[str]:
        return [key.name for key in keys if key.kind == kind]

    subnets = [row.id for row in db.rows_of('subnets', 'network_id', names(model.NETWORK))]
    subnets += [address.subnet_id for name in names(model.ROUTER) for address in routers.interfaces(db, name)]
    # Whether a network's ports have IPv6 depends on both of its subnets.
    dual = [row.network_id for row in db.rows_of('subnets', 'id', subnets) if ipv6.subnets(db, row.network_id)]
    subnets += [row.id for row in db.rows_of('subnets', 'network_id', dual)]
    keys |= {Key(model.PORT, port.id) for port in db.rows_of('ports', 'network_id', dual)}
    floating = db.rows_of('floatingips', 'fixed_port_id', names(model.PORT))
    floating += db.rows_of('floatingips', 'router_id', names(model.ROUTER))
    keys |= {Key(model.FLOATING_IP, row.id) for row in floating}
    keys |= {Key(model.FLOATING_IP, row.floatingip_id)
             for row in db.rows_of('portforwardings', 'internal_neutron_port_id', names(model.PORT))}
    keys |= {Key(model.BALANCER, row.id)
             for row in db.rows_of('portforwardings', 'floatingip_id', names(model.FLOATING_IP))}
    keys |= {Key(model.NETWORK, name) for name in names(model.EXTERNAL_NETWORK)}
    return keys | {Key(model.SUBNET, name) for name in subnets}


def range_listers(db: Snapshot, keys: set[Key]) -> set[Key]:
    """The ports that may get or lose a virtual IP of their ranges when these have changed, and the forwardings that
    may lead to one."""
    changed = [key.name for key in keys if key.kind == model.PORT]
    around = [port.network_id for port in db.rows_of('ports', 'id', changed)]
    around += [key.name for key in keys if key.kind == model.PAIR_RANGES]
    return ({Key(model.PORT, name) for name in pair_ranges.affected(db, around, changed)}
            | {Key(model.BALANCER, name) for name in forwardings.beside(db, set(around))})


def roots(db: Snapshot, project: str) -> set[Key]:
    """With what they name, these are all that the tenant should hold."""
    return reached_by(db, (Key(kind, network.id) for network in db.rows('networks', project_id=project)
                           for kind in (model.NETWORK, model.EXTERNAL_NETWORK, model.NETWORK_PORTS)))
