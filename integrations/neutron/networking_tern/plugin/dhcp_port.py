"""Shows Nova the DHCP server of a subnet with no gateway.

Nova looks for a port with this owner, and then for a gateway. With neither, it has cloud-init turn DHCP off, and the
guest loses its route to metadata and names.
"""
from neutron_lib import constants, context, exceptions
from neutron_lib.plugins import directory
from oslo_log import log

from networking_tern.db import snapshot
from networking_tern.model import Unsupported
from networking_tern.translate import networks

LOG = log.getLogger(__name__)


def provide(subnet_id: str) -> None:
    try:
        with snapshot.transaction() as db:
            row = db.row('subnets', id=subnet_id)
            if not row or row.gateway_ip or row.ip_version != 4 or not row.enable_dhcp or networks.dhcp_ip(db, row):
                return
            address = networks.spare_address(db, row)
        # With no project, it uses no quota. An empty one would keep the owner from ending the network's sharing.
        directory.get_plugin().create_port(context.get_admin_context(), {'port': {
            'network_id': row.network_id, 'project_id': None, 'tenant_id': None, 'name': '', 'admin_state_up': True,
            'device_owner': constants.DEVICE_OWNER_DHCP, 'device_id': _device(subnet_id),
            'mac_address': constants.ATTR_NOT_SPECIFIED, 'fixed_ips': [{'subnet_id': row.id, 'ip_address': address}]}})
    except (Unsupported, exceptions.NeutronException) as error:  # Another binding may have been quicker.
        LOG.info('Subnet %s gets no port for its DHCP server now: %s', subnet_id, error)


def withdraw(subnet_id: str) -> None:
    plugin, admin = directory.get_plugin(), context.get_admin_context()
    for port in plugin.get_ports(admin, {'device_id': [_device(subnet_id)],
                                         'device_owner': [constants.DEVICE_OWNER_DHCP]}):
        plugin.delete_port(admin, port['id'])


def _device(subnet_id: str) -> str:
    return f'tern-{subnet_id}'
