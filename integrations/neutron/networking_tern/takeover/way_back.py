"""What OVN would let through, though Neutron forbids it, if it took the hosts back now."""
from typing import Iterator

from neutron.common.ovn import utils

from networking_tern.db.snapshot import Snapshot
from networking_tern.translate import ports


def differences(db: Snapshot) -> Iterator[str]:
    for kind, name in db.query(  # OVN's own record of the revision that it has of each resource.
            'SELECT o.resource_type, o.resource_uuid FROM ovn_revision_numbers o LEFT JOIN standardattributes s '
            'ON s.id = o.standard_attr_id WHERE NOT o.revision_number <=> s.revision_number ORDER BY 1, 2'):
        yield f'{kind} {name}: OVN has an older state'
    for port in db.query('SELECT p.id, p.device_owner FROM ports p JOIN networks n ON n.id = p.network_id '
                         'WHERE p.admin_state_up AND NOT n.admin_state_up ORDER BY 1'):
        if ports.is_guests(port) or port.device_owner.startswith(('network:router', 'network:floatingip')):
            yield f'port {port.id}: OVN ignores that its network is disabled; disable the port'
    if not hasattr(utils, 'ovn_ag_addrset_name'):  # Only a driver that knows address groups has that.
        for rule in db.column('SELECT id FROM securitygrouprules WHERE remote_address_group_id IS NOT NULL ORDER BY 1'):
            yield f'rule {rule}: OVN would allow every address; replace its address group by a rule for each member'
