"""Says what Tern should hold, as a function of one snapshot of Neutron.

The same functions refuse a request and build a change, so the two cannot disagree.
"""
from typing import Callable

from networking_tern import model
from networking_tern.db.snapshot import Snapshot
from networking_tern.model import Fields, Key
from networking_tern.translate import forwardings, groups, ipv6, networks, ports, routers, uplinks

_TRANSLATIONS: dict[str, Callable[[Snapshot, str], Fields | None]] = {
    model.NETWORK: networks.network,
    model.EXTERNAL_NETWORK: networks.external_network,
    model.SUBNET: networks.subnet,
    model.ROUTER: routers.router,
    model.FLOATING_IP: routers.floating_ip,
    model.GROUP: groups.group,
    model.PORT: ports.port,
    model.BALANCER: forwardings.balancer,
}


def fields(db: Snapshot, key: Key) -> Fields | None:
    """None if Tern should have no such resource. Raises Unsupported if it cannot."""
    return _TRANSLATIONS[key.kind](db, key.name)


def fault(db: Snapshot, key: Key) -> str:
    """Why a resource does not work yet, if so. That refuses no request, since a later step may mend it."""
    if key.kind == model.EXTERNAL_NETWORK and fields(db, key):
        return uplinks.fault(db, key.name)
    if key.kind == model.BALANCER:
        return forwardings.fault(db, key.name)
    if key.kind == model.PORT:
        return ports.fault(db, key.name)
    row = db.row('subnets', id=key.name) if key.kind == model.SUBNET else None
    if row and not ipv6.subnets(db, row.network_id, 4):
        return 'a network with only IPv6 can have no guest and no router; add an IPv4 subnet'
    return ''
