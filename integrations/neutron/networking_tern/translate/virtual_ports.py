"""Tells the ports that only reserve a virtual IP from those of guests."""
import ipaddress

from networking_tern.db.snapshot import Snapshot
from networking_tern.translate import addresses


def is_one(db: Snapshot, port: str) -> bool:
    """Whether no guest is bound to the port, and another port lists its address as a pair."""
    return any(pair.num_addresses == 1 for pair in _pairs_around(db, port))


def may_be_one(db: Snapshot, port: str) -> bool:
    """The same, or another port may claim its address by a range, or by having no port security."""
    return bool(_pairs_around(db, port)) or (_has_no_guest(db, port) and bool(db.query(
        'SELECT 1 FROM ports o JOIN portsecuritybindings s ON s.port_id = o.id WHERE o.network_id = :network '
        "AND o.id != :port AND NOT s.port_security_enabled AND o.device_owner NOT LIKE 'network:%' LIMIT 1",
        network=db.row('ports', id=port).network_id, port=port)))


def _has_no_guest(db: Snapshot, port: str) -> bool:
    return not db.row('ports', id=port).device_owner.startswith('compute:') and all(
        binding.vif_type == 'unbound' for binding in db.rows('ml2_port_bindings', port_id=port))


def _pairs_around(db: Snapshot, port: str) -> list[ipaddress.IPv4Network | ipaddress.IPv6Network]:
    if not _has_no_guest(db, port):
        return []
    own = [ipaddress.ip_address(row.ip_address) for row in db.rows('ipallocations', port_id=port)]
    listed = db.column(
        'SELECT DISTINCT p.ip_address FROM allowedaddresspairs p JOIN ports o ON o.id = p.port_id '
        'WHERE o.network_id = :network AND o.id != :port', network=db.row('ports', id=port).network_id, port=port)
    return [pair for pair in map(addresses.prefix, listed) if any(address in pair for address in own)]
