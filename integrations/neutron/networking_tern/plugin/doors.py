"""Gives each floating IP with forwardings its door, and takes it away after the last. Any number of servers may."""
import time

from neutron.services.portforwarding import pf_plugin
from neutron_lib import context, exceptions
from neutron_lib.plugins import directory
from oslo_log import log

from networking_tern.db import snapshot
from networking_tern.db.snapshot import Row
from networking_tern.translate import forwardings

LOG = log.getLogger(__name__)

_POLL_SECONDS = 0.5


def install() -> None:
    """Neutron's plugin knows only its own routers and OVN's, and would load the former in the place of Tern's."""
    pf_plugin.PortForwardingPlugin.required_service_plugins = []
    pf_plugin.PortForwardingPlugin._rpc_notifications_required = False


class Doors:
    def __init__(self) -> None:
        self._logged: set[str] = set()

    def step(self) -> None:
        with snapshot.transaction() as db:
            targets = db.query(
                'SELECT DISTINCT f.floatingip_id, a.network_id, a.subnet_id FROM portforwardings f '
                'JOIN ipallocations a ON a.port_id = f.internal_neutron_port_id '
                'AND a.ip_address = f.internal_ip_address ORDER BY a.subnet_id')
            present = set(db.column('SELECT id FROM ports WHERE device_id LIKE :device AND device_owner = :owner',
                                    device=forwardings.DOOR_DEVICE + '%', owner=forwardings.DOOR_OWNER))
        possible = {forwardings.door_id(each.floatingip_id, each.subnet_id): each for each in targets}
        served = {possible[name].floatingip_id for name in present & possible.keys()}
        for name, target in possible.items():
            if target.floatingip_id not in served and self._create(name, target):
                served.add(target.floatingip_id)
        for name in present - possible.keys():
            directory.get_plugin().delete_port(context.get_admin_context(), name)
        time.sleep(_POLL_SECONDS)

    def _create(self, name: str, target: Row) -> bool:
        try:
            # With no project, it uses no quota. Neutron turns a second server away at once for the MAC.
            directory.get_plugin().create_port(context.get_admin_context(), {'port': {
                'id': name, 'mac_address': '06:' + bytes.fromhex(name[-10:]).hex(':'), 'name': '',
                'network_id': target.network_id, 'fixed_ips': [{'subnet_id': target.subnet_id}],
                'project_id': None, 'tenant_id': None, 'admin_state_up': True,
                'device_owner': forwardings.DOOR_OWNER, 'device_id': forwardings.DOOR_DEVICE + target.floatingip_id}})
        except exceptions.MacAddressInUse:
            pass
        except exceptions.NeutronException as error:
            if name not in self._logged:
                LOG.warning('The forwardings of floating IP %s wait for a port: %s', target.floatingip_id, error)
            self._logged.add(name)
            return False
        return True
