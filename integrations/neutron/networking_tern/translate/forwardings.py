"""Port forwardings. Each is a load balancer with one member.

A balancer needs an address on its members' network, and Neutron allocates all addresses. So a floating IP with
forwardings gets a port there, its door, and leads to that.
"""
import ipaddress
import uuid

from neutron_lib import constants

from networking_tern.db.snapshot import Row, Snapshot
from networking_tern.model import Fields, require, require_at_most
from networking_tern.translate import virtual_ports

# Neutron deletes such a port with its subnet, and OVN leaves it alone.
DOOR_OWNER = constants.DEVICE_OWNER_AGENT_GW
# The floating IP's id follows.
DOOR_DEVICE = 'tern-door-'


def balancer(db: Snapshot, name: str) -> Fields | None:
    row = db.row('portforwardings', id=name)
    if not row:
        return None
    require(row.protocol in ('tcp', 'udp'), 'only TCP and UDP can be forwarded')
    outer = range(row.external_port_start, row.external_port_end + 1)
    inner = range(row.internal_port_start, row.internal_port_end + 1)
    require(len(outer) == len(inner), 'each outside port must lead to an inside port of its own')
    require_at_most(16, outer, 'ports')
    require(not db.row('ports', id=row.internal_neutron_port_id).device_owner.startswith('network:'),
            "it must lead to a guest's port")
    require_at_most(64, of(db, row.floatingip_id), 'forwardings on its floating IP')
    require(len({address.network_id for address in _targets(db, row.floatingip_id)}) == 1,
            'all forwardings of a floating IP must lead to one network')
    holder = door(db, row.floatingip_id)
    if not holder:
        return None
    return {'port': holder, 'members': [row.internal_neutron_port_id],
            'listeners': [{'protocol': row.protocol, 'port': port, 'target_port': target}
                          for port, target in zip(outer, inner)]}


def fault(db: Snapshot, name: str) -> str:
    row = db.row('portforwardings', id=name)
    if not row:
        return ''
    if virtual_ports.may_be_one(db, row.internal_neutron_port_id):
        return 'it cannot lead to a virtual IP; bind a guest to its port, or give that a floating IP of its own'
    subnets = (address.subnet_id for address in _targets(db, row.floatingip_id))
    if not door(db, row.floatingip_id) and all(_is_full(db, subnet) for subnet in subnets):
        return "it needs one more address of its guest's subnet, which has none left; free one"
    return ''


def _is_full(db: Snapshot, subnet: str) -> bool:
    taken = [ipaddress.IPv4Address(row.ip_address) for row in db.rows('ipallocations', subnet_id=subnet)]
    pools = [(ipaddress.IPv4Address(row.first_ip), ipaddress.IPv4Address(row.last_ip))
             for row in db.rows('ipallocationpools', subnet_id=subnet)]
    return all(sum(first <= address <= last for address in taken) > int(last) - int(first) for first, last in pools)


def beside(db: Snapshot, networks: set[str]) -> list[str]:
    """Those that lead to an unbound port of these networks, which another's pairs may make a virtual IP."""
    return db.column(
        'SELECT f.id FROM portforwardings f JOIN ports p ON p.id = f.internal_neutron_port_id '
        "JOIN ml2_port_bindings b ON b.port_id = p.id WHERE b.vif_type = 'unbound' AND p.network_id IN :keys",
        keys=sorted(networks)) if networks else []


def of(db: Snapshot, floating_ip: str) -> list[Row]:
    return db.rows('portforwardings', floatingip_id=floating_ip)


def door(db: Snapshot, floating_ip: str) -> str | None:
    """It counts only in the subnet of some forwarding, since any other may leave the router."""
    names = sorted({door_id(floating_ip, address.subnet_id) for address in _targets(db, floating_ip)})
    return next((row.id for row in db.rows_of('ports', 'id', names) if is_door(row)), None)


def door_id(floating_ip: str, subnet: str) -> str:
    return str(uuid.uuid5(uuid.UUID(floating_ip), subnet))


def is_door(port: Row) -> bool:
    return bool(port.device_owner == DOOR_OWNER and port.device_id.startswith(DOOR_DEVICE))


def _targets(db: Snapshot, floating_ip: str) -> list[Row]:
    return [address for row in of(db, floating_ip)
            for address in db.rows('ipallocations', port_id=row.internal_neutron_port_id)
            if address.ip_address == row.internal_ip_address]
