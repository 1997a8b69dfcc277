"""What the driver is known to work beside.

It sees only the tables that it knows. Anything else could accept a promise, such as isolated ports, that nothing keeps.
"""
import importlib.metadata
from typing import Iterable

from neutron.plugins.common import constants
from oslo_config import cfg

_RELEASE = '21'
_SERVICE_PLUGINS = {
    *constants.DEFAULT_SERVICE_PLUGINS, 'tern-router', 'qos', 'network_segment_range',
    # `capture` refuses each of their resources.
    'local_ip', 'log', 'metering', 'port_forwarding'}
_EXTENSION_DRIVERS = {
    'port_security', 'qos', 'dns',
    # These only keep records for others, such as Designate and Nova.
    'dns_domain_ports', 'subnet_dns_publish_fixed_ip', 'dns_domain_keywords', 'data_plane_status',
    'port_numa_affinity_policy', 'tag_ports_during_bulk_creation'}


def require_known() -> None:
    release = importlib.metadata.version('neutron')
    if release.partition('.')[0] != _RELEASE:
        raise RuntimeError(f"Tern's driver does not know Neutron {release}. It needs Neutron {_RELEASE} (Zed).")
    unknown = [*_unknown('service plugin', 'neutron.service_plugins', cfg.CONF.service_plugins, _SERVICE_PLUGINS),
               *_unknown('extension driver', 'neutron.ml2.extension_drivers', cfg.CONF.ml2.extension_drivers,
                         _EXTENSION_DRIVERS)]
    if unknown:
        raise RuntimeError(f"Tern's driver does not know {', '.join(unknown)}, and would not carry out what is "
                           "accepted there. Take that out of Neutron's configuration.")


def _unknown(what: str, group: str, configured: Iterable[str], known: set[str]) -> list[str]:
    """Neutron also takes the name of a class."""
    classes = {f'{entry.module}.{entry.attr}' for entry in importlib.metadata.entry_points(group=group)
               if entry.name in known}
    return [f'the {what} {name}' for name in configured if name and name not in known | classes]
