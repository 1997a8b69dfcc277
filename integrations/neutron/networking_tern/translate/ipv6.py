"""IPv6 subnets. Each becomes the `cidr6` of its network's IPv4 subnet, or of its external network."""
import ipaddress

from networking_tern import config
from networking_tern.db.snapshot import Row, Snapshot
from networking_tern.model import Fields, Unsupported, require
from networking_tern.translate import addresses, segments

_LEAST_MTU = 1280


def subnets(db: Snapshot, network_id: str, version: int = 6) -> list[Row]:
    return [row for row in db.rows('subnets', network_id=network_id) if row.ip_version == version]


def is_slaac(row: Row) -> bool:
    return row.ipv6_address_mode in ('slaac', 'dhcpv6-stateless')


def routers_at(db: Snapshot, row: Row, only_working: bool = True) -> list[str]:
    """The router that has a subnet's gateway address, if any."""
    return db.column(
        'SELECT r.id FROM ipallocations a JOIN ports p ON p.id = a.port_id JOIN routerports l ON l.port_id = p.id '
        'JOIN routers r ON r.id = l.router_id JOIN networks n ON n.id = p.network_id '
        'WHERE a.ip_address = :ip AND a.subnet_id = :subnet'
        + (' AND p.admin_state_up AND r.admin_state_up AND n.admin_state_up' if only_working else ''),
        ip=row.gateway_ip, subnet=row.id)


def in_use(db: Snapshot, network_id: str) -> Row:
    """The network's IPv6 subnet, or None while its guests have no IPv6.

    Tern routes both families or neither. So while a router has only the IPv4 subnet, the other is left out.
    """
    rows = subnets(db, network_id)
    if not rows:
        return None
    try:
        check(db, rows[0])
    except Unsupported:
        return None  # It is reported under its own name, and IPv4 goes on.
    routed = [router for row in subnets(db, network_id, 4) for router in routers_at(db, row)]
    return None if routed and routed != routers_at(db, rows[0]) else rows[0]


def check(db: Snapshot, row: Row) -> None:
    """Raises Unsupported for a subnet that guests cannot have."""
    _check_network(db, row)
    cidr = addresses.prefix(row.cidr)
    require(cidr.prefixlen == 64, f'the prefix of {cidr} must be /64')
    require(row.gateway_ip in (None, str(cidr[0]), str(cidr[1])), f'its gateway must be {cidr[0]} or {cidr[1]}')
    require(is_slaac(row) or all(ipaddress.IPv6Address(pool.first_ip) not in (cidr[0], cidr[1])
                                 for pool in db.rows('ipallocationpools', subnet_id=row.id)),
            f'no port can have {cidr[1]}, so make that the gateway, or leave it out of the allocation pools')
    require(not db.rows('dnsnameservers', subnet_id=row.id) and not db.rows('subnetroutes', subnet_id=row.id),
            'only IPv4 subnets can list name servers and host routes')
    beside = subnets(db, row.network_id, 4)
    require(len(beside) <= 1, 'a network with IPv6 can have only one IPv4 subnet')
    for other in beside:
        require(other.enable_dhcp == row.enable_dhcp, "DHCP must be on for both of a network's families, or neither")
        require(len({router for each in (row, other) for router in routers_at(db, each, only_working=False)}) <= 1,
                "a network's IPv4 and IPv6 subnets must have the same router")


def check_origin(db: Snapshot, row: Row) -> None:
    """Anybody may name any range, and could thus take a public one from its owner. Only operators share with all.

    Only requests are judged so, since an operator may later share the pool with fewer.
    """
    cidr = addresses.prefix(row.cidr)
    if not segments.is_external(db, row.network_id) and any(
            map(cidr.overlaps, map(addresses.prefix, config.pools6()))):
        require(any(grant.target_project == '*' for grant in db.rows('subnetpoolrbacs', object_id=row.subnetpool_id)),
                f'{cidr} is routed outside, so it must come from a shared subnet pool')


def of_external_network(db: Snapshot, name: str, physical_network: str | None, external: bool) -> Fields:
    rows = subnets(db, name)
    if not rows:
        return {'cidr6': None, 'gateway_ip6': None, 'pool6': None}
    _check_network(db, rows[0])
    pools = config.pools6(physical_network or '') if external else []
    require(len(pools) <= 1, 'the option [tern] pools6 must name at most one range for it')
    return {'cidr6': rows[0].cidr, 'gateway_ip6': rows[0].gateway_ip,
            'pool6': str(addresses.prefix(pools[0])) if pools else None}


def _check_network(db: Snapshot, row: Row) -> None:
    require(len(subnets(db, row.network_id)) == 1, 'a network can have only one IPv6 subnet')
    require(db.row('networks', id=row.network_id).mtu >= _LEAST_MTU, f'IPv6 needs an MTU of at least {_LEAST_MTU}')
    addresses.require_unicast(row.cidr, 'the range')
