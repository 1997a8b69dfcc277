"""What a cloud has that would not work on Tern. It needs neither Tern nor the driver's tables."""
from typing import Any, Callable, Iterable, Iterator, NamedTuple

from networking_tern import config, model, translate
from networking_tern.db import virtual_ips
from networking_tern.db.snapshot import Row, Snapshot
from networking_tern.model import Key, Unsupported, require
from networking_tern.plugin import compatibility
from networking_tern.translate import addresses, admission, ipv6, ports, segments, services

_TRANSLATED = {model.NETWORK: 'networks', model.EXTERNAL_NETWORK: 'networks', model.SUBNET: 'subnets',
               model.ROUTER: 'routers', model.GROUP: 'securitygroups', model.PORT: 'ports',
               model.FLOATING_IP: 'floatingips', model.BALANCER: 'portforwardings'}

# By words of the reason. A reason with a semicolon or "must" says itself what to do.
_REMEDIES = {
    'must be external': 'move its guests to a geneve network behind a router, and delete it',
    'guests cannot be on an external': 'move the guest to a geneve network, and give it a floating IP',
    "guests' ports cannot be external": 'move its guests to a geneve network, and give them floating IPs',
    'cannot be shared': 'stop sharing it',
    'fixed IPs of IPv4': 'keep one, and list the others as address pairs',
    'extra DHCP options': 'remove them, and set those in the guest',
    'vNIC type': 'give the guest a port of the type normal',
    'stateless groups': 'give its ports a stateful group with the same rules, and delete it',
    'without source NAT': 'turn source NAT on, and give floating IPs to the guests that are called from outside',
    'an interface must have': 'join those subnets to one router',
    'several projects': 'make a router for the networks of each project',
    'and the limit is': 'remove some',
}


class _Foreign(NamedTuple):
    """Rows of which Tern knows nothing."""
    kind: str
    table: str
    remedy: str
    column: str = 'id'
    condition: str = 'TRUE'


_DELETE = 'delete it'
_FOREIGN = (
    _Foreign('trunk', 'trunks', 'attach each of its subports to the guest as an interface, and delete it'),
    _Foreign('packet log', 'logs', _DELETE),
    _Foreign("OVN's load balancer at port", 'ports', "make it again with Octavia's amphora provider",
             condition="name LIKE 'ovn-lb-vip-%'"),
    _Foreign('local IP', 'local_ips', _DELETE),
    _Foreign('metering label', 'meteringlabels', "delete it, and use the agents' counters"),
    _Foreign('DSCP marking rule', 'qos_dscp_marking_rules', _DELETE),
    _Foreign('minimum bandwidth rule', 'qos_minimum_bandwidth_rules', _DELETE),
    _Foreign('minimum packet rate rule', 'qos_minimum_packet_rate_rules', _DELETE),
    _Foreign('QoS policy of floating ip', 'qos_fip_policy_bindings', "put it on the guest's port instead", 'fip_id'),
    _Foreign('QoS policy of router', 'qos_router_gw_policy_bindings', "put it on the guests' ports", 'router_id'),
    _Foreign('further gateway of router', 'routerports', 'keep only the first', 'router_id',
             "port_type = 'network:router_gateway' "
             'AND NOT EXISTS (SELECT 1 FROM routers r WHERE r.gw_port_id = port_id)'),
    _Foreign('routed segment of subnet', 'subnets', 'make the subnet again with no segment',
             condition='segment_id IS NOT NULL'),
    _Foreign('conntrack helper', 'conntrack_helpers', _DELETE),
    _Foreign('NDP proxy', 'ndp_proxies', 'delete it, and set [tern] pools6'),
    _Foreign('private VLAN of network', 'networkpvlan', 'turn it off, and part the ports by security groups',
             'network_id', 'pvlan'),
    _Foreign('EVPN of router', 'evpn_l3_instances', 'make the router again without it', 'router_id'),
    _Foreign('firewall group', 'firewall_groups_v2', 'move its rules to security groups, and delete it',
             condition="status != 'INACTIVE'"),
    _Foreign('VPN service', 'vpnservices', 'run the VPN in a guest, and delete it'),
    _Foreign('BGP VPN', 'bgpvpns', _DELETE),
    _Foreign('BGP speaker', 'bgp_speakers', _DELETE),
    _Foreign('tap service', 'tap_services', _DELETE),
    _Foreign('tap mirror', 'tap_mirrors', _DELETE),
)


class _BeforeTheDriver(Snapshot):
    """Takes every gateway to have a fit uplink, as the driver does when it first starts."""

    def rows_of(self, table: str, column: str, values: Iterable[str]) -> list[Row]:
        if table == 'tern_uplinks':
            return self.query("SELECT BINARY '' AS switch, TRUE AS linked, TRUE AS tagged, FALSE AS shared")
        return super().rows_of(table, column, values)


def find(connection: Any) -> Iterator[str]:
    yield from (f'configuration: {problem}' for problem in compatibility.problems())
    db = _BeforeTheDriver(connection)
    ports.load(db, db.column('SELECT id FROM ports'))
    for kind, table in _TRANSLATED.items():
        for key in (Key(kind, name) for name in db.column(f'SELECT id FROM {table} ORDER BY id')):
            yield from (f'{key}: {_with_remedy(reason)}' for reason in dict.fromkeys(_reasons(db, key)) if reason)
    for subnet, ip, count in virtual_ips.overfull(db):
        yield (f'subnet {subnet}: {count} ports share {ip}, and the limit is {virtual_ips.MOST_PORTS}; '
               'list it only on those that may get it')
    tables = set(db.column('SHOW TABLES'))
    for each in (each for each in _FOREIGN if each.table in tables):
        for name in db.column(f'SELECT DISTINCT {each.column} FROM {each.table} WHERE {each.condition} ORDER BY 1'):
            yield f'{each.kind} {name}: Tern has no such thing; {each.remedy}'


def _reasons(db: Snapshot, key: Key) -> Iterator[str]:
    checks: list[Callable[[], str | None]] = [lambda: admission.check(db, key), lambda: translate.fault(db, key)]
    if key.kind == model.NETWORK:
        checks += [lambda: admission.check_use(db, key.name), lambda: _check_movable(db, key.name)]
    if key.kind == model.SUBNET:
        checks += [lambda: _check_ipv6_goes_on(db, db.row('subnets', id=key.name))]
    if key.kind == model.PORT:
        checks += [lambda: services.check_name(db, key.name), lambda: admission.check_ipv6(db, {key.name}),
                   lambda: admission.check_gateway_pairs(db, {key.name})]
    for check in checks:
        try:
            yield check() or ''
        except Unsupported as problem:
            yield str(problem)


def _check_movable(db: Snapshot, network_id: str) -> None:
    require(not segments.physical(db, network_id) or not segments.is_for_guests(db, network_id),
            'a flat or vlan network must be external and have no guests, since the move gives only gateways uplinks')


def _check_ipv6_goes_on(db: Snapshot, row: Row) -> None:
    """Tern refuses none of these, since each is a step on the way to a subnet that works."""
    if row.ip_version != 6 or segments.is_external(db, row.network_id):
        return
    attached = ipv6.routers_at(db, row)
    require(all(ipv6.routers_at(db, four) == attached for four in ipv6.subnets(db, row.network_id, 4)),
            "Tern routes both of a network's families or neither; add its IPv4 and IPv6 subnets to one router")
    if any(router.gw_port_id and ports.fixed(db, router.gw_port_id, 6)
           for router in db.rows_of('routers', 'id', attached)):
        require(any(map(addresses.prefix(row.cidr).overlaps, map(addresses.prefix, config.pools6()))),
                "its way out by its router's IPv6 address would end; route its range by [tern] pools6, "
                "or take that address off the router's gateway")


def _with_remedy(reason: str) -> str:
    remedy = next((remedy for words, remedy in _REMEDIES.items() if words in reason), None)
    if not remedy and (';' in reason or ' must ' in reason):
        return reason
    return f"{reason}; {remedy or 'change or delete it'}"
