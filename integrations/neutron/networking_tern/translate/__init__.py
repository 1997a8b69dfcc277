"""Says what Tern should hold, as a function of one snapshot of Neutron.

The same functions refuse a request and build a change, so the two cannot disagree.
"""
from typing import Callable

from networking_tern import model
from networking_tern.db.snapshot import Snapshot
from networking_tern.model import Fields, Key
from networking_tern.translate import groups, networks, ports, routers

_TRANSLATIONS: dict[str, Callable[[Snapshot, str], Fields | None]] = {
    model.NETWORK: networks.network,
    model.EXTERNAL_NETWORK: networks.external_network,
    model.SUBNET: networks.subnet,
    model.ROUTER: routers.router,
    model.FLOATING_IP: routers.floating_ip,
    model.GROUP: groups.group,
    model.PORT: ports.port,
}


def fields(db: Snapshot, key: Key) -> Fields | None:
    """None if Tern should have no such resource. Raises Unsupported if it cannot."""
    return _TRANSLATIONS[key.kind](db, key.name)
