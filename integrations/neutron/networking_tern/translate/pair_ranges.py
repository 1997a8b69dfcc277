"""Virtual IPs that ports list only by a range among their address pairs.

Without broadcast, only a single address draws packets, and no range does. So a port also gets a pair for each address
in its ranges that its own project has reserved, by an unbound port with no device.
"""
import functools
import ipaddress
from typing import Iterable

from networking_tern.db import virtual_ips
from networking_tern.db.snapshot import Row, Snapshot
from networking_tern.model import Fields, Unsupported
from networking_tern.translate import addresses, ports, segments

# Ports that may send for their whole subnet can forward what nobody claims to each other. Three would multiply it.
_MOST_FORWARDERS = 2


def listed(db: Snapshot, port: Fields) -> list[Fields]:
    """The pairs of a translated port, but for the ranges in which Neutron may give other projects their addresses.

    Tern would keep all of such a range for this port's tenant. The port still gets what its project has reserved there.
    """
    pairs: list[Fields] = port['allowed_address_pairs']
    if not any('/' in pair['ip'] for pair in pairs):
        return pairs
    network = db.row('subnets', id=port['subnet']).network_id
    if not segments.is_external(db, network):
        return pairs
    pools = db.query('SELECT p.first_ip, p.last_ip, s.cidr FROM ipallocationpools p '
                     'JOIN subnets s ON s.id = p.subnet_id WHERE s.network_id = :network AND s.ip_version = 4',
                     network=network)
    return [pair for pair in pairs if '/' not in pair['ip'] or not any(_takes_of(pair['ip'], pool) for pool in pools)]


def _takes_of(text: str, pool: Row) -> bool:
    """A range over the whole subnet takes no address."""
    part = addresses.prefix(text)
    return (_meet(text, pool.cidr) and part.prefixlen > addresses.prefix(pool.cidr).prefixlen
            and int(part[0]) <= int(ipaddress.ip_address(pool.last_ip))
            and int(part[-1]) >= int(ipaddress.ip_address(pool.first_ip)))


def implied(db: Snapshot, name: str, port: Fields) -> list[Fields]:
    """The further pairs of a translated port, the oldest first, as far as it has room."""
    subnet, listed = db.row('subnets', id=port['subnet']), port['allowed_address_pairs']
    ranges = [pair for pair in listed if '/' in pair['ip'] and _meet(pair['ip'], subnet.cidr)]
    if not ranges:
        return []
    further = [next({**pair, 'ip': ip} for pair in ranges if _meet(pair['ip'], ip))
               for ip, names in _sharers(db, subnet).items()
               if name in names and all(pair['ip'] != ip for pair in listed)]
    return further[:ports.MOST_PAIRS - len(listed)]


def affected(db: Snapshot, networks: Iterable[str], changed: Iterable[str]) -> set[str]:
    """The ports whose further pairs may differ after those ports of these networks have changed."""
    ranges = [pair for network in set(networks) for pair in _pairs(db, network)
              if addresses.prefix(pair.ip_address).num_addresses > 1]
    found = {pair.port_id for pair in ranges if not _forwards(pair)}
    for subnet in {pair.subnet_id for pair in ranges}:
        others = {pair.port_id for pair in ranges if pair.subnet_id == subnet and _forwards(pair)}.difference(changed)
        if len(others) <= _MOST_FORWARDERS:
            found |= others
    return found


@functools.lru_cache(maxsize=1)
def _sharers(db: Snapshot, subnet: Row) -> dict[str, set[str]]:
    """For each reserved address. It goes to the forwarders only if nobody lists it more narrowly."""
    pairs = [pair for pair in _pairs(db, subnet.network_id) if pair.subnet_id == subnet.id]
    narrow = [pair for pair in pairs if not _forwards(pair)]
    forwarders = {pair.port_id for pair in pairs if _forwards(pair)}
    fallback = forwarders if len(forwarders) <= _MOST_FORWARDERS else set()
    projects = {pair.port_id: pair.project_id for pair in pairs}
    found = {}
    for ip, project in _reserved(db, subnet):
        names = {pair.port_id for pair in narrow if _meet(pair.ip_address, ip)
                 and (pair.project_id == project or addresses.prefix(pair.ip_address).num_addresses == 1)} or fallback
        if len(names) <= virtual_ips.MOST_PORTS:
            found[ip] = {name for name in names if projects[name] == project}
    return found


def _forwards(pair: Row) -> bool:
    return addresses.prefix(pair.ip_address).prefixlen <= addresses.prefix(pair.cidr).prefixlen


def _meet(one: str, other: str) -> bool:
    try:
        return addresses.is_ipv4(one) and addresses.prefix(one).overlaps(addresses.prefix(other))
    except Unsupported:
        return False  # It is reported under its own port's name.


def _pairs(db: Snapshot, network: str) -> list[Row]:
    """Those that hold an address of their ports' own subnets."""
    rows = db.query(
        'SELECT p.port_id, p.ip_address, a.subnet_id, s.cidr, o.project_id FROM allowedaddresspairs p '
        'JOIN ports o ON o.id = p.port_id '
        'JOIN ipallocations a ON a.port_id = p.port_id JOIN subnets s ON s.id = a.subnet_id '
        'WHERE s.network_id = :network AND s.ip_version = 4', network=network)
    return [row for row in rows if _meet(row.ip_address, row.cidr)]


def _reserved(db: Snapshot, subnet: Row) -> list[Row]:
    return [row for row in db.query(
        "SELECT a.ip_address, p.project_id FROM ipallocations a JOIN ports p ON p.id = a.port_id "
        "WHERE a.subnet_id = :subnet "
        "AND p.device_id = '' AND p.device_owner NOT REGEXP '^(network|compute):' AND NOT EXISTS "
        "(SELECT 1 FROM ml2_port_bindings b WHERE b.port_id = p.id AND b.host != '') ORDER BY p.standard_attr_id",
        subnet=subnet.id) if row.ip_address != subnet.gateway_ip]
