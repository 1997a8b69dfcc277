"""Flat and VLAN networks. Each is an external network in Tern, and also a provider network if it is for guests."""
import re

from neutron_lib import constants

from networking_tern.db.snapshot import Row, Snapshot

NOT_GUESTS = ('network:router', 'network:floatingip', 'network:dhcp', 'network:distributed')
PHYSICAL = (constants.TYPE_FLAT, constants.TYPE_VLAN)
# Tern's description of one that is not external in Neutron, and so is open only to its own project.
PRIVATE = "Only for its own project's guests."


def is_external(db: Snapshot, network_id: str) -> bool:
    return bool(db.rows('externalnetworks', network_id=network_id))


def physical(db: Snapshot, network_id: str) -> Row:
    """Its flat or VLAN segment, or None."""
    rows = db.rows('networksegments', network_id=network_id)
    return next((row for row in rows if row.network_type in PHYSICAL), None)


def can_label(physical_network: str) -> bool:
    return bool(re.fullmatch(r'[A-Za-z0-9][A-Za-z0-9_.-]{0,62}', physical_network))


def is_for_guests(db: Snapshot, network_id: str) -> bool:
    """An external network is so only while it has some, since theirs must keep to more rules."""
    if not is_external(db, network_id):
        return True
    return bool(physical(db, network_id) and db.query(
        'SELECT 1 FROM ports WHERE network_id = :network AND device_owner NOT REGEXP :others LIMIT 1',
        network=network_id, others=f"^({'|'.join(NOT_GUESTS)})"))
