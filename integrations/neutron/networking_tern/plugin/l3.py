"""The L3 service plugin. It only keeps Neutron's records, which reach Tern as all others do."""
from typing import Any

from neutron.conf.db import l3_dvr_db, l3_hamode_db
from neutron.db import dns_db, extraroute_db, l3_attrs_db, l3_fip_port_details, l3_gwmode_db
from neutron.db.models import l3, l3_attrs
from neutron.quota import resource_registry
from neutron_lib import constants
from neutron_lib.callbacks import events, registry, resources
from neutron_lib.plugins import constants as plugins
from neutron_lib.services import base


@registry.has_registry_receivers
class TernRouters(base.ServicePluginBase, extraroute_db.ExtraRoute_dbonly_mixin, l3_gwmode_db.L3_NAT_dbonly_mixin,
                  dns_db.DNSDbMixin, l3_fip_port_details.Fip_port_details_db_mixin, l3_attrs_db.ExtraAttributesMixin):
    supported_extension_aliases = ['router', 'ext-gw-mode', 'extraroute', 'extraroute-atomic', 'fip-port-details',
                                   'dvr', 'l3-ha']
    __native_pagination_support = True
    __native_sorting_support = True
    __filter_validation_support = True

    @resource_registry.tracked_resources(router=l3.Router, floatingip=l3.FloatingIP)
    def __init__(self) -> None:
        l3_dvr_db.register_db_l3_dvr_opts()
        l3_hamode_db.register_db_l3_hamode_opts()
        super().__init__()

    @classmethod
    def get_plugin_type(cls) -> Any:
        return plugins.L3

    def get_plugin_description(self) -> str:
        return "Tern's routers and floating IPs"

    @registry.receives(resources.ROUTER, [events.PRECOMMIT_CREATE, events.PRECOMMIT_UPDATE])
    def _keep_modes(self, resource: str, event: str, trigger: Any, payload: Any) -> None:
        """Every router of Tern's is distributed and fails over, so these are only kept for clients that compare."""
        if event == events.PRECOMMIT_CREATE:
            request, row = payload.latest_state, payload.metadata['router_db']
        else:
            request, row = payload.request_body, payload.desired_state
        for mode in 'distributed', 'ha':
            if isinstance(request.get(mode), bool):
                row.extra_attributes = row.extra_attributes or l3_attrs.RouterExtraAttributes(router_id=row.id)
                payload.context.session.add(row.extra_attributes)
                row.extra_attributes[mode] = request[mode]

    def create_floatingip(self, context: Any, floatingip: Any,
                          initial_status: str = constants.FLOATINGIP_STATUS_DOWN) -> Any:
        return super().create_floatingip(context, floatingip, initial_status)
