"""Counts the ports that share a virtual IP.

Neutron has no index for that, so a locking read would cover every address pair of the cloud. Instead, each
transaction that counts raises the address's revision, and so learns how many others it has not seen.
"""
from typing import Any

from oslo_db import exception

from networking_tern.db.snapshot import Row, Snapshot
from networking_tern.model import Unsupported

MOST_PORTS = 16


def sharers(connection: Any, subnet: str, ip: str) -> list[str]:
    """Call it once for each port that may join. Neutron repeats the request if those unseen may be too many."""
    db = Snapshot(connection)

    def revision() -> int:
        return sum(map(int, db.column('SELECT revision FROM tern_virtual_ips WHERE subnet_id = :subnet AND ip = :ip',
                                      subnet=subnet, ip=ip)))

    seen = revision()
    db.execute('INSERT INTO tern_virtual_ips VALUES (:subnet, :ip, 1) ON DUPLICATE KEY UPDATE revision = revision + 1',
               subnet=subnet, ip=ip)
    unseen = revision() - 1 - seen
    ports = db.column(
        'SELECT DISTINCT a.port_id FROM allowedaddresspairs p JOIN ipallocations a ON a.port_id = p.port_id '
        'WHERE p.ip_address IN (:ip, :cidr) AND a.subnet_id = :subnet', ip=ip, cidr=ip + '/32', subnet=subnet)
    if len(ports) <= MOST_PORTS < len(ports) + unseen:
        raise exception.RetryRequest(Unsupported(f'other requests keep changing the ports that share {ip}'))
    return ports


def overfull(db: Snapshot) -> list[Row]:
    """The subnet, the address and the count of each that too many ports share."""
    return db.query(
        "SELECT a.subnet_id, TRIM(TRAILING '/32' FROM p.ip_address) AS ip, COUNT(DISTINCT p.port_id) AS ports "
        "FROM allowedaddresspairs p JOIN ipallocations a ON a.port_id = p.port_id AND a.ip_address LIKE '%.%' "
        "JOIN ports o ON o.id = p.port_id WHERE p.mac_address != o.mac_address OR EXISTS (SELECT 1 "
        "FROM networksegments g WHERE g.network_id = o.network_id AND g.network_type IN ('flat', 'vlan')) "
        "GROUP BY 1, 2 HAVING ports > :most AND ip REGEXP '^[0-9.]+$'", most=MOST_PORTS)
