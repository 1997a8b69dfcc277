"""Addresses, ranges and routes, spelt as Tern reads them back."""
import functools
import ipaddress

from networking_tern.db.snapshot import Row
from networking_tern.model import Fields, Unsupported, require

_RESERVED = [ipaddress.ip_network(text)
             for text in ('0.0.0.0/8', '127.0.0.0/8', '224.0.0.0/3', '::/8', 'fe80::/10', 'ff00::/8')]


def is_ipv4(text: str) -> bool:
    return ':' not in text


@functools.lru_cache(maxsize=4096)
def prefix(text: str) -> ipaddress.IPv4Network | ipaddress.IPv6Network:
    """Neutron keeps host bits, as in 10.0.0.5/24, and Tern refuses them."""
    try:
        return ipaddress.ip_network(text, strict=False)
    except ValueError as error:
        raise Unsupported(str(error)) from None


def require_unicast(text: str, what: str) -> None:
    require(not any(map(prefix(text).overlaps, _RESERVED)), f'{what} {text} is not unicast')


def routes(rows: list[Row]) -> list[Fields]:
    hops: dict[str, str] = {}
    for row in rows:
        destination = str(prefix(row.destination))
        require_unicast(row.nexthop, 'the next hop')
        hop = str(ipaddress.ip_address(row.nexthop))
        require(is_ipv4(hop) == is_ipv4(destination), f'{hop} and {destination} are of different families')
        require(hops.setdefault(destination, hop) == hop, f'several routes to {destination} are not supported')
    return [{'destination': destination, 'nexthop': hop} for destination, hop in sorted(hops.items())]
