"""The ML2 mechanism driver."""
from typing import Any

from neutron_lib import constants
from neutron_lib.api.definitions import portbindings
from neutron_lib.plugins.ml2 import api
from oslo_log import log

from networking_tern import client, config, model
from networking_tern.db import schema
from networking_tern.model import Key
from networking_tern.plugin import (
    address_groups, capture, compatibility, datapaths, dhcp_port, doors, gateways, protocols, qos, workers)
from networking_tern.translate import networks, segments

LOG = log.getLogger(__name__)


class TernMechanism(api.MechanismDriver):
    connectivity = portbindings.CONNECTIVITY_L3

    def initialize(self) -> None:
        compatibility.require_known()
        schema.require_current()
        self._tern = config.connect()
        self._qos = qos.TernQos()
        capture.install()
        address_groups.install()
        doors.install()
        protocols.install()

    def get_workers(self) -> list[workers.Worker]:
        return [workers.Worker(workers.sending), workers.Worker(workers.watching)]

    def supported_extensions(self, extensions: set[str]) -> set[str]:
        return extensions & compatibility.EXTENSIONS

    def bind_port(self, context: Any) -> None:
        if context.current.get(portbindings.VNIC_TYPE, portbindings.VNIC_NORMAL) != portbindings.VNIC_NORMAL:
            return
        segment = next((each for each in context.segments_to_bind
                        if each[api.NETWORK_TYPE] in (networks.OVERLAY, *segments.PHYSICAL)), None)
        if segment and self._may_serve(context, segment):
            context.set_binding(segment[api.ID], portbindings.VIF_TYPE_OVS, {
                portbindings.CAP_PORT_FILTER: True,
                portbindings.OVS_HYBRID_PLUG: False,
                portbindings.OVS_DATAPATH_TYPE: datapaths.of(context.host),
                portbindings.VIF_DETAILS_CONNECTIVITY: self.connectivity})
            if context.current['device_owner'].startswith(constants.DEVICE_OWNER_COMPUTE_PREFIX):
                for address in context.current['fixed_ips']:
                    dhcp_port.provide(address['subnet_id'])

    def update_subnet_postcommit(self, context: Any) -> None:
        if context.current['gateway_ip'] or not context.current['enable_dhcp']:
            dhcp_port.withdraw(context.current['id'])

    def delete_subnet_postcommit(self, context: Any) -> None:
        dhcp_port.withdraw(context.current['id'])

    def _may_serve(self, context: Any, segment: Any) -> bool:
        host, port = context.host, context.current
        try:
            if not self._tern.find(client.path('switches', host)):
                LOG.warning('Cannot bind a port on %s, since Tern has no switch of that name', host)
                return False
            datapaths.learn(self._tern, switch=host)
            reason = segment[api.NETWORK_TYPE] in segments.PHYSICAL and gateways.lack(
                self._tern, host, port['network_id'])
            if reason and self._runs_on(host, context.network.current['project_id'], port['id']):
                return True
        except client.Unavailable:
            return True  # A failed binding would outlast the outage, and cut off a guest that is running.
        if reason:
            LOG.warning('Cannot bind port %s on %s, since %s', port['id'], host, reason)
        return not reason

    def _runs_on(self, host: str, project: str, port: str) -> bool:
        """Neutron binds a port again whenever its profile changes, as at each step of a migration."""
        held = self._tern.resource(project, Key(model.PORT, port)) or {}
        return bool(held.get('up')) and host in (held.get('switch'), held.get('migrating_to'))
