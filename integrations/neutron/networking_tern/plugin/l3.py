"""The L3 service plugin. It only keeps Neutron's records, which reach Tern as all others do."""
from typing import Any

from neutron.db import dns_db, extraroute_db, l3_fip_port_details, l3_gwmode_db
from neutron.db.models import l3
from neutron.quota import resource_registry
from neutron_lib import constants
from neutron_lib.plugins import constants as plugins
from neutron_lib.services import base


class TernRouters(base.ServicePluginBase, extraroute_db.ExtraRoute_dbonly_mixin, l3_gwmode_db.L3_NAT_dbonly_mixin,
                  dns_db.DNSDbMixin, l3_fip_port_details.Fip_port_details_db_mixin):
    supported_extension_aliases = ['router', 'ext-gw-mode', 'extraroute', 'extraroute-atomic', 'fip-port-details']
    __native_pagination_support = True
    __native_sorting_support = True
    __filter_validation_support = True

    @resource_registry.tracked_resources(router=l3.Router, floatingip=l3.FloatingIP)
    def __init__(self) -> None:
        super().__init__()

    @classmethod
    def get_plugin_type(cls) -> Any:
        return plugins.L3

    def get_plugin_description(self) -> str:
        return "Tern's routers and floating IPs"

    def create_floatingip(self, context: Any, floatingip: Any,
                          initial_status: str = constants.FLOATINGIP_STATUS_DOWN) -> Any:
        return super().create_floatingip(context, floatingip, initial_status)
