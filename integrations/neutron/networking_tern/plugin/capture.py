"""Marks what a Neutron transaction changes, inside that transaction, and refuses it if Tern cannot follow.

This listens to the rows, as Neutron's revision plugin does. ML2's own hooks miss second bindings, address groups and
router interfaces, or come only after the commit.

Neutron's transactions read the database as it was at their start, but write it as it is. So every read here locks.
If two requests deadlock over that, Neutron repeats one, which then sees the other.
"""
import functools
from typing import Any, Iterator

import sqlalchemy as sa
from neutron_lib import constants, exceptions
from neutron_lib.callbacks import events, registry, resources
from sqlalchemy import event, orm

from networking_tern import model
from networking_tern.db import liveness, marks
from networking_tern.db.marks import Mark, Stage
from networking_tern.db.snapshot import Row, Snapshot
from networking_tern.model import Key, Unsupported
from networking_tern.translate import admission, forwardings, ipv6, ports, scope, segments, services

# For each table, the kinds of resource that a row belongs to, and the columns that name them.
_WATCHED = {
    'networks': {model.NETWORK: 'id', model.EXTERNAL_NETWORK: 'id'},
    'networksegments': {model.NETWORK: 'network_id', model.EXTERNAL_NETWORK: 'network_id'},
    'externalnetworks': {model.NETWORK: 'network_id', model.EXTERNAL_NETWORK: 'network_id'},
    'subnets': {model.SUBNET: 'id', model.EXTERNAL_NETWORK: 'network_id'},
    'ipallocationpools': {model.SUBNET: 'subnet_id'},
    'dnsnameservers': {model.SUBNET: 'subnet_id'},
    'subnetroutes': {model.SUBNET: 'subnet_id'},
    'ports': {model.PORT: 'id'},
    **{table: {model.PORT: 'port_id'} for table in ports.DETAILS},
    'securitygroups': {model.GROUP: 'id'},
    'securitygrouprules': {model.GROUP: 'security_group_id'},
    'address_associations': {model.ADDRESS_GROUP: 'address_group_id'},
    'routers': {model.ROUTER: 'id'},
    'routerroutes': {model.ROUTER: 'router_id'},
    'routerports': {model.ROUTER: 'router_id', model.PORT: 'port_id'},
    'floatingips': {model.FLOATING_IP: 'id'},
    'portforwardings': {model.BALANCER: 'id', model.FLOATING_IP: 'floatingip_id'},
    'qos_network_policy_bindings': {model.NETWORK_PORTS: 'network_id', model.EXTERNAL_NETWORK: 'network_id'},
    'qos_bandwidth_limit_rules': {model.QOS_POLICY: 'qos_policy_id'},
    'qos_packet_rate_limit_rules': {model.QOS_POLICY: 'qos_policy_id'},
}
_SHARED = (model.GROUP, model.ADDRESS_GROUP, model.ROUTER, model.QOS_POLICY)
# The rows by which a port brings a copy to its tenant, and the columns that name that.
_TIES = {'routerports': (model.ROUTER, 'router_id'), 'securitygroupportbindings': (model.GROUP, 'security_group_id')}
# No other deletion is judged, so a rule can be revoked whatever else is wrong with its group.
_CHECKED_DELETIONS = ('externalnetworks', 'ipallocations')
# Two requests that added to one parent would each wait to read the other's row. So they take turns at that parent.
_JUDGED_TOGETHER = {
    'subnets': ('networks', 'network_id'),
    'securitygrouprules': ('securitygroups', 'security_group_id'),
    'address_associations': ('address_groups', 'address_group_id'),
    'routerports': ('routers', 'router_id'),
    'portforwardings': ('floatingips', 'floatingip_id'),
}
# The tables that say how a network is offered to guests, and the columns that name it.
_USES = {'externalnetworks': 'network_id', 'networkrbacs': 'object_id', 'networksecuritybindings': 'network_id'}

# What other service plugins would accept, and nothing would carry out.
_UNSUPPORTED = {
    'logs': 'packet logs',
    'local_ips': 'local IPs',
    'meteringlabels': 'metering',
    'qos_dscp_marking_rules': 'DSCP marking',
    'qos_minimum_bandwidth_rules': 'a guaranteed bandwidth',
    'qos_minimum_packet_rate_rules': 'a guaranteed packet rate',
}


class NotSupported(exceptions.BadRequest):
    message = 'Tern cannot provide %(what)s.'


def install() -> None:
    event.listen(orm.Mapper, 'before_insert', _inserting)
    event.listen(orm.Mapper, 'after_insert', _inserted)
    event.listen(orm.Mapper, 'before_update', _updating)
    event.listen(orm.Mapper, 'before_delete', _deleting)
    event.listen(orm.Session, 'do_orm_execute', _executing)
    event.listen(orm.Session, 'before_commit', _committing)
    event.listen(orm.Session, 'after_transaction_end', _ended)
    for moment in events.PRECOMMIT_CREATE, events.PRECOMMIT_UPDATE:
        registry.subscribe(_refuse_private_vlans, resources.NETWORK, moment)


def _refuse_private_vlans(resource: str, moment: str, trigger: Any, payload: Any) -> None:
    """Their table also has the networks that say no. A port can have a role only on one that says yes."""
    if (payload.request_body or {}).get('pvlan'):
        raise NotSupported(what='private VLANs')


class _Changes:
    """Those of one transaction."""

    def __init__(self) -> None:
        self.former_holders: dict[Key, set[str]] = {}
        self.left_copies: set[tuple[str, Key]] = set()
        self.to_check: set[Key] = set()
        self.readdressed: set[str] = set()
        self.renamed: set[str] = set()
        self.repurposed: set[str] = set()
        self.former_pairs: set[tuple[str, str]] = set()  # To remove one, Neutron deletes all and adds the rest.

    @staticmethod
    def of(session: Any) -> '_Changes':
        changes: _Changes = session.info.setdefault(_Changes, _Changes())
        return changes

    def note(self, connection: Any, table: str, row: Any, check: bool) -> None:
        db = Snapshot(connection, locking=True)
        if table == 'allowedaddresspairs' and not check:
            self.former_pairs.add(_address(row))
        if table == 'portdnses' and check:
            self.renamed.add(row.port_id.lower())
        for key in _keys(db, table, row):
            if key not in self.former_holders:
                self.former_holders[key] = _holders(db, key)
            if check:
                self.to_check.add(key)
        if table in _TIES and not check and getattr(row, 'port_type', '') != constants.DEVICE_OWNER_ROUTER_GW:
            # Afterwards nothing leads from the copy to this tenant, and nothing in Tern need name it.
            kind, column = _TIES[table]
            self.left_copies |= {(project, Key(kind, getattr(row, column).lower()))
                                 for project in self.former_holders[Key(model.PORT, row.port_id.lower())]}

    def note_use(self, table: str, row: Any) -> None:
        if table != 'networkrbacs' or row.action == 'access_as_shared':
            self.repurposed.add(getattr(row, _USES[table]).lower())

    def note_leaving(self, connection: Any, port: Any) -> None:
        """An external network's last guest takes its subnets out of Tern."""
        db, network = Snapshot(connection, locking=True), port.network_id.lower()
        if segments.is_external(db, network):
            subnets = (Key(model.SUBNET, subnet.id) for subnet in db.rows('subnets', network_id=network))
            for key in Key(model.EXTERNAL_NETWORK, network), *subnets:
                self.former_holders.setdefault(key, set())

    def note_cascade(self, connection: Any, table: Any, row: Any) -> None:
        """Notes what the database will delete with a row. Neutron has not loaded all of it."""
        for reference in _cascades(table):
            child = reference.parent.table
            for each in _claim(connection, child, reference.parent == getattr(row, reference.column.name)):
                self.note(connection, child.name, each, check=child.name in _CHECKED_DELETIONS)

    def admit(self, db: Snapshot) -> None:
        for key in sorted(self.to_check):
            try:
                admission.check(db, key)
                if key.kind == model.PORT and key.name in self.renamed:
                    services.check_name(db, key.name)
            except Unsupported as problem:
                raise NotSupported(what=f'{key}: {problem}') from None
        for name in sorted(self.repurposed):
            try:
                admission.check_use(db, name)
            except Unsupported as problem:
                raise NotSupported(what=f'{Key(model.NETWORK, name)}: {problem}') from None
        for what, check in ('a virtual IP', admission.check_pairs), ('an IPv6 address', admission.check_ipv6):
            try:
                check(db, self.readdressed)
            except Unsupported as problem:
                raise NotSupported(what=f'{what}: {problem}') from None

    def mark(self, db: Snapshot) -> None:
        changed_ports = [key.name for key in self.former_holders if key.kind == model.PORT]
        # First, as when Neutron makes a port. In another order, the two would often deadlock.
        rows = db.rows_of('ports', 'id', changed_ports)
        db.rows_of('subnets', 'network_id', (port.network_id for port in rows))
        outside = (port.id for port in rows if port.device_owner == constants.DEVICE_OWNER_FLOATINGIP)
        for floating in db.rows_of('floatingips', 'floating_port_id', outside):
            self.note(db.connection, 'floatingips', floating, check=False)
        for leg in db.rows_of('routerports', 'port_id', changed_ports):
            self.note(db.connection, 'routerports', leg, check=Key(model.PORT, leg.port_id) in self.to_check)
        due = [(project, key) for key, former in self.former_holders.items() for project in former | _holders(db, key)]
        marks.add(db, (Mark(Stage.SEND, project, key) for project, key in (*due, *sorted(self.left_copies))))


@functools.cache
def _cascades(table: Any) -> list[Any]:
    """The foreign keys along which a deletion from the table changes other resources."""
    return [reference for child in table.metadata.tables.values() for reference in child.foreign_keys
            if reference.ondelete and set(_WATCHED.get(child.name, {}).values()) - {reference.parent.name}
            and reference.target_fullname.partition('.')[0] == table.name]


def _claim(connection: Any, table: Any, condition: Any) -> list[Row]:
    """Reads rows that the transaction is about to write."""
    return list(connection.execute(sa.select(table).where(condition).with_for_update()))


def _keys(db: Snapshot, table: str, row: Any) -> Iterator[Key]:
    for kind, column in _WATCHED[table].items():
        if name := getattr(row, column):
            yield Key(kind, name.lower())
    if table == 'subnets' and ipv6.subnets(db, row.network_id.lower()):
        yield from (Key(kind, row.network_id.lower()) for kind in (model.NETWORK, model.NETWORK_PORTS))
    if table == 'ports' and forwardings.is_door(row):
        yield Key(model.FLOATING_IP, row.device_id.removeprefix(forwardings.DOOR_DEVICE))
    if table == 'routerports' and row.port_type != 'network:router_gateway':
        # Once the interface has gone, nothing else leads from the router to its subnet.
        for port in db.rows('ports', id=row.port_id.lower()):
            yield Key(model.NETWORK, port.network_id)


def _holders(db: Snapshot, key: Key) -> set[str]:
    return {marks.ANY_PROJECT} if key.kind in _SHARED else scope.holders(db, key)


def _inserting(mapper: Any, connection: Any, row: Any) -> None:
    if mapper.local_table.name in _JUDGED_TOGETHER:
        name, column = _JUDGED_TOGETHER[mapper.local_table.name]
        parents = mapper.local_table.metadata.tables[name]
        _claim(connection, parents, parents.c.id == getattr(row, column))


def _inserted(mapper: Any, connection: Any, row: Any) -> None:
    table = mapper.local_table.name
    if table in _UNSUPPORTED:
        raise NotSupported(what=_UNSUPPORTED[table])
    if table in _USES:
        _Changes.of(orm.object_session(row)).note_use(table, row)
    if table in _WATCHED:
        changes = _Changes.of(orm.object_session(row))
        changes.note(connection, table, row, check=True)
        if table in ('allowedaddresspairs', 'ipallocations') and _address(row) not in changes.former_pairs:
            changes.readdressed.add(row.port_id.lower())


def _address(row: Any) -> tuple[str, str]:
    return row.port_id.lower(), row.ip_address


def _updating(mapper: Any, connection: Any, row: Any) -> None:
    table = mapper.local_table.name
    state = sa.inspect(row)
    if table == 'networksecuritybindings' and state.attrs.port_security_enabled.history.has_changes():
        _Changes.of(state.session).note_use(table, row)
    if table not in _WATCHED:
        return
    altered = {column.key for column in mapper.column_attrs if state.attrs[column.key].history.has_changes()}
    if altered - (set() if table == 'ml2_port_bindings' else {'status', 'name'}):
        _Changes.of(state.session).note(connection, table, row, check=True)
    if table == 'ports' and 'device_owner' in altered and not ports.is_guests(row):
        _Changes.of(state.session).note_leaving(connection, row)
    if table == 'subnets' and 'gateway_ip' in altered:
        db = Snapshot(connection, locking=True)
        inside = [address.port_id for address in db.rows('ipallocations', subnet_id=row.id)]
        _Changes.of(state.session).readdressed.update(inside)
        for leg in db.rows_of('routerports', 'port_id', () if segments.is_external(db, row.network_id) else inside):
            _Changes.of(state.session).note(connection, 'routerports', leg, check=not row.gateway_ip)
    if table == 'networks' and 'admin_state_up' in altered:
        _Changes.of(state.session).former_holders[Key(model.NETWORK_PORTS, row.id)] = set()
        db = Snapshot(connection, locking=True)
        if segments.is_external(db, row.id):
            for port in db.rows('ports', network_id=row.id):
                if port.device_owner == constants.DEVICE_OWNER_ROUTER_GW:
                    _Changes.of(state.session).note(connection, 'ports', port, check=False)


def _deleting(mapper: Any, connection: Any, row: Any) -> None:
    table, changes = mapper.local_table.name, _Changes.of(orm.object_session(row))
    if table in _WATCHED:
        changes.note(connection, table, row, check=table in _CHECKED_DELETIONS)
    if table == 'externalnetworks':
        changes.note_use(table, row)
    if table == 'ports':  # It may have reserved a virtual IP, and nothing else will lead to its network.
        changes.former_holders[Key(model.PAIR_RANGES, row.network_id.lower())] = set()
        if ports.is_guests(row):
            changes.note_leaving(connection, row)
    if table != 'standardattributes':  # Neutron deletes such a row only with its resource.
        changes.note_cascade(connection, mapper.local_table, row)


def _executing(execution: Any) -> None:
    """Sees the statements that write many rows without loading them, as when a deleted port loses its floating IP."""
    statement, session = execution.statement, execution.session
    if not (execution.is_update or execution.is_delete) or statement.table.name not in _WATCHED:
        return
    if 'in_use' not in statement.compile().params:  # Neutron writes that only to lock a subnet.
        for row in _claim(session.connection(), statement.table, statement.whereclause):
            _Changes.of(session).note(session.connection(), statement.table.name, row, check=False)


def _committing(session: Any) -> None:
    if session.in_nested_transaction():
        return
    session.flush()
    if (changes := session.info.pop(_Changes, None)) and (changes.former_holders or changes.repurposed):
        liveness.limit_idling(session.connection())
        db = Snapshot(session.connection(), locking=True)
        changes.mark(db)
        changes.admit(db)


def _ended(session: Any, transaction: Any) -> None:
    if transaction.parent is None:
        session.info.pop(_Changes, None)
