"""Addresses, ranges and routes, spelt as Tern reads them back."""
import ipaddress

from networking_tern.db.snapshot import Row
from networking_tern.model import Fields, Unsupported, require

NO_IPV6 = 'IPv6 is not supported'
_RESERVED = [ipaddress.IPv4Network(text) for text in ('0.0.0.0/8', '127.0.0.0/8', '224.0.0.0/3')]


def is_ipv4(text: str) -> bool:
    return ':' not in text


def prefix(text: str) -> ipaddress.IPv4Network:
    """Neutron keeps host bits, as in 10.0.0.5/24, and Tern refuses them."""
    require(is_ipv4(text), NO_IPV6)
    try:
        return ipaddress.IPv4Network(text, strict=False)
    except ValueError as error:
        raise Unsupported(str(error)) from None


def require_unicast(text: str, what: str) -> None:
    require(not any(map(prefix(text).overlaps, _RESERVED)), f'{what} {text} is not unicast')


def routes(rows: list[Row]) -> list[Fields]:
    hops: dict[str, str] = {}
    for row in rows:
        destination = str(prefix(row.destination))
        require_unicast(row.nexthop, 'the next hop')
        require(hops.setdefault(destination, row.nexthop) == row.nexthop,
                f'several routes to {destination} are not supported')
    return [{'destination': destination, 'nexthop': hop} for destination, hop in sorted(hops.items())]
