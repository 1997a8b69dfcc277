"""What the driver is known to work beside.

It sees only the tables that it knows. Anything else could accept a promise, such as isolated ports, that nothing keeps.
"""
import importlib.metadata
from typing import Iterable, Iterator

from neutron.plugins.common import constants
from oslo_config import cfg

# Each has passed all tests. Another may keep in a new column what the driver would not see.
_RELEASES = {'21': 'Zed', '26': '2025.1', '29': '2026.2'}
_SERVICE_PLUGINS = {
    *constants.DEFAULT_SERVICE_PLUGINS, 'tern-router', 'qos', 'port_forwarding', 'network_segment_range',
    # `capture` refuses each of their resources.
    'local_ip', 'log', 'metering', 'pvlan'}
_EXTENSION_DRIVERS = {
    'port_security', 'qos', 'dns',
    # These only keep records for others, such as Designate and Nova.
    'dns_domain_ports', 'subnet_dns_publish_fixed_ip', 'dns_domain_keywords', 'data_plane_status',
    'port_numa_affinity_policy', 'tag_ports_during_bulk_creation'}
# Of ML2 and its extension drivers. Neutron refuses the attributes of any other as unrecognized.
EXTENSIONS = set('''
    aap-reject-multicast address-group address-scope agent agent-resources-synced agent_sort_key allowed-address-pairs
    availability_zone availability_zone_filter binding binding-extended data-plane-status default-subnetpools
    dns-domain-ports dns-integration dns-integration-domain-keywords empty-string-filtering external-net extra_dhcp_opt
    filter-validation ip-substring-filtering multi-provider net-mtu net-mtu-writable network_availability_zone
    port-device-profile port-mac-address-regenerate port-mac-override port-numa-affinity-policy
    port-numa-affinity-policy-socket port-security port-security-groups-filtering provider quota-check-limit
    quota-check-limit-default quotas rbac-address-group rbac-address-scope rbac-security-groups rbac-subnetpool
    security-group security-groups-default-rules security-groups-normalized-cidr security-groups-remote-address-group
    security-groups-rules-belongs-to-default-sg security-groups-shared-filtering stateful-security-group
    subnet-dns-publish-fixed-ip subnet-external-network subnet-service-types subnet_allocation subnet_onboard
    subnetpool-prefix-ops tag-ports-during-bulk-creation'''.split())


def release() -> str:
    return importlib.metadata.version('neutron').partition('.')[0]


def require_known() -> None:
    for problem in problems():
        raise RuntimeError(problem)


def problems() -> Iterator[str]:
    if release() not in _RELEASES:
        known = ', '.join(f'{number} ({name})' for number, name in _RELEASES.items())
        yield f"Tern's driver does not know Neutron {release()}. It needs one of {known}."
    unknown = [*_unknown('service plugin', 'neutron.service_plugins', cfg.CONF.service_plugins, _SERVICE_PLUGINS),
               *_unknown('extension driver', 'neutron.ml2.extension_drivers', cfg.CONF.ml2.extension_drivers,
                         _EXTENSION_DRIVERS)]
    if unknown:
        yield (f"Tern's driver does not know {', '.join(unknown)}, and would not carry out what is accepted there. "
               "Take that out of Neutron's configuration.")


def _unknown(what: str, group: str, configured: Iterable[str], known: set[str]) -> list[str]:
    """Neutron also takes the name of a class."""
    classes = {f'{entry.module}.{entry.attr}' for entry in importlib.metadata.entry_points(group=group)
               if entry.name in known}
    return [f'the {what} {name}' for name in configured if name and name not in known | classes]
