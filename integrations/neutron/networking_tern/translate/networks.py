"""Networks, external networks and subnets."""
import ipaddress
import re

from neutron_lib import constants

from networking_tern.db.snapshot import Row, Snapshot
from networking_tern.model import Fields, Unsupported, require, require_at_most
from networking_tern.translate import addresses, ipv6, services, uplinks

OVERLAY = 'geneve'


def is_external(db: Snapshot, network_id: str) -> bool:
    return bool(db.rows('externalnetworks', network_id=network_id))


def network(db: Snapshot, name: str) -> Fields | None:
    row = db.row('networks', id=name)
    if not row:
        return None
    require(re.fullmatch(r'\w[\w.-]{0,127}', row.project_id or ''), f'{row.project_id!r} cannot name a tenant')
    if is_external(db, name):
        return None
    for segment in db.rows('networksegments', network_id=name):
        require(segment.network_type == OVERLAY,
                f'a {segment.network_type} network must be external, since guests can only be on {OVERLAY} networks')
    require(not row.vlan_transparent, 'VLAN transparency is not supported')
    require(not getattr(row, 'qinq', None), 'QinQ is not supported')
    return {'mtu': _mtu(row)}


def external_network(db: Snapshot, name: str) -> Fields | None:
    if not is_external(db, name):
        return None
    require(not db.rows('qos_network_policy_bindings', network_id=name), "only guests' ports can have a QoS policy")
    mtu = _mtu(db.row('networks', id=name))
    subnets = sorted(ipv6.subnets(db, name, 4), key=lambda row: int(row.standard_attr_id))
    if not subnets:
        return None
    for row in subnets:
        _check_range(row)
    require(all(row.gateway_ip for row in db.rows('subnets', network_id=name)),
            'a subnet of an external network needs a gateway')
    require_at_most(65, subnets, 'subnets')
    segments = db.rows('networksegments', network_id=name)
    require(len(segments) == 1, 'an external network must have one segment')
    switches = uplinks.switches(db, name)
    require(switches, 'the option [tern] gateways names no switch for it')
    first, *further = ({'cidr': row.cidr, 'gateway_ip': row.gateway_ip} for row in subnets)
    return {**first, 'ranges': further, 'mtu': mtu, 'switches': switches,
            **ipv6.of_external_network(db, name, segments[0].physical_network)}


def subnet(db: Snapshot, name: str) -> Fields | None:
    row = db.row('subnets', id=name)
    if not row or is_external(db, row.network_id):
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
    named after the subnet, stands in."""
    if not row.gateway_ip or is_external(db, row.network_id):
        return None
    working = ipv6.routers_at(db, row)
    return working[0] if working else str(row.id)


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
