"""Networks, external networks and subnets."""
import ipaddress
import re

from neutron_lib import constants

from networking_tern.db.snapshot import Row, Snapshot
from networking_tern.model import BROADCAST, Fields, Unsupported, require, require_at_most
from networking_tern.translate import addresses, ipv6, segments, services, uplinks

OVERLAY = 'geneve'


def network(db: Snapshot, name: str) -> Fields | None:
    row = db.row('networks', id=name)
    if not row:
        return None
    require(re.fullmatch(r'\w[\w.-]{0,127}', row.project_id or ''), f'{row.project_id!r} cannot name a tenant')
    if not segments.is_for_guests(db, name):
        return None
    parts = db.rows('networksegments', network_id=name)
    for segment in parts:
        require(segment.network_type in (OVERLAY, *segments.PHYSICAL),
                f'guests cannot be on a {segment.network_type} network, but only on {OVERLAY}, flat and vlan ones')
    require(not row.vlan_transparent, 'VLAN transparency is not supported')
    require(not getattr(row, 'qinq', None), 'QinQ is not supported')
    fields = {'mtu': _mtu(row)}
    if not (segment := segments.physical(db, name)):
        return {**fields, BROADCAST: True}
    require(len(parts) == 1, 'a flat or vlan network must have one segment')
    require(segments.can_label(segment.physical_network), f'{segment.physical_network!r} cannot label an uplink')
    return {**fields, 'external_network': name} if ipv6.subnets(db, name, 4) else None


def external_network(db: Snapshot, name: str) -> Fields | None:
    try:
        return _external_network(db, name)
    except Unsupported as problem:
        raise Unsupported(str(problem), uplinks.labelling(db, name)) from None


def _external_network(db: Snapshot, name: str) -> Fields | None:
    external = segments.is_external(db, name)
    if not external and not segments.physical(db, name):
        return None
    if external:
        require(not db.rows('qos_network_policy_bindings', network_id=name), "only guests' ports can have a QoS policy")
    row = db.row('networks', id=name)
    mtu = _mtu(row)
    subnets = sorted(ipv6.subnets(db, name, 4), key=lambda subnet: int(subnet.standard_attr_id))
    if not subnets:
        return None
    for subnet in subnets:
        _check_range(subnet)
    require(all(subnet.gateway_ip for subnet in db.rows('subnets', network_id=name)),
            f"a subnet of {'an external' if external else 'a flat or vlan'} network needs a gateway")
    require_at_most(65, subnets, 'subnets')
    parts = db.rows('networksegments', network_id=name)
    require(len(parts) == 1, 'an external network must have one segment')
    switches = uplinks.switches(db, name)
    require(switches or not external, 'the option [tern] gateways names no switch for it')
    first, *further = ({'cidr': subnet.cidr, 'gateway_ip': subnet.gateway_ip} for subnet in subnets)
    return {**first, 'ranges': further, 'mtu': mtu, 'switches': switches, **uplinks.labelling(db, name),
            **ipv6.of_external_network(db, name, parts[0].physical_network, external),
            **({} if external else {'tenants': [row.project_id], 'description': segments.PRIVATE})}


def subnet(db: Snapshot, name: str) -> Fields | None:
    row = db.row('subnets', id=name)
    if not row or not segments.is_for_guests(db, row.network_id):
        return None
    if row.ip_version == 6:
        ipv6.check(db, row)
        return None
    routing = {'router': router_of(db, row), 'cidr6': getattr(ipv6.in_use(db, row.network_id), 'cidr', None)}
    try:
        return {**_addressing(db, row), **routing}
    except Unsupported as problem:
        raise Unsupported(str(problem), routing) from None


def _addressing(db: Snapshot, row: Row) -> Fields:
    _check_range(row)
    listed = sorted(db.rows('dnsnameservers', subnet_id=row.id), key=lambda server: int(server.order))
    servers = [server.address for server in listed if server.address != '0.0.0.0']  # Neutron's way to say "none"
    for server in servers:
        addresses.require_unicast(server, 'the name server')
    require_at_most(5, servers, 'name servers')
    routes = addresses.routes(db.rows('subnetroutes', subnet_id=row.id))
    require_at_most(20, routes, 'host routes')
    return {'network': row.network_id, 'cidr': row.cidr, 'gateway_ip': row.gateway_ip or spare_address(db, row),
            'dhcp': bool(row.enable_dhcp), 'dns_servers': servers, 'host_routes': routes, **services.of_subnet(db, row)}


def router_of(db: Snapshot, row: Row) -> str | None:
    """Neutron's DHCP names a gateway before it has a router, and Tern's does not. So until then an empty router,
    named after the subnet, stands in. A physical segment has its own."""
    if not row.gateway_ip or segments.is_external(db, row.network_id):
        return None
    working = ipv6.routers_at(db, row)
    return working[0] if working else None if segments.physical(db, row.network_id) else str(row.id)


def _mtu(row: Row) -> int:
    require(576 <= row.mtu <= 9216, f'its MTU is {row.mtu}, and must be from 576 to 9216')
    return int(row.mtu)


def _check_range(row: Row) -> None:
    cidr = addresses.prefix(row.cidr)
    require(8 <= cidr.prefixlen <= 30, f'the prefix of {cidr} must be from /8 to /30')
    addresses.require_unicast(row.cidr, 'the range')
    require(not row.gateway_ip or int(cidr[0]) < int(ipaddress.IPv4Address(row.gateway_ip)) < int(cidr[-1]),
            f'the gateway {row.gateway_ip} must be a host of {cidr}')


def dhcp_ip(db: Snapshot, row: Row) -> str | None:
    return min(db.column('SELECT a.ip_address FROM ports p JOIN ipallocations a ON a.port_id = p.id '
                         'WHERE p.network_id = :network AND p.device_owner = :owner AND a.subnet_id = :subnet',
                         network=row.network_id, owner=constants.DEVICE_OWNER_DHCP, subnet=row.id), default=None)


def spare_address(db: Snapshot, row: Row) -> str:
    """Tern keeps an address for a gateway in every subnet. Where Neutron has none, that is the highest one that is
    free, or that only stands for the DHCP server."""
    cidr = addresses.prefix(row.cidr)
    for offset in range(cidr.num_addresses - 2, 0, -1):
        holders = db.column('SELECT port_id FROM ipallocations WHERE ip_address = :ip AND subnet_id = :subnet',
                            ip=str(cidr[offset]), subnet=row.id)
        if all(port.device_owner == constants.DEVICE_OWNER_DHCP for port in db.rows_of('ports', 'id', holders)):
            return str(cidr[offset])
    raise Unsupported('a subnet with no gateway must keep one address free')
