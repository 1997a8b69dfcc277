"""The section [tern] of Neutron's configuration."""
from typing import Any

from neutron_lib import constants
from oslo_config import cfg
from oslo_db import options as db_options

from networking_tern.client import Tern

OPTIONS = [
    cfg.ListOpt('urls', default=[], help='The API of each input controller, such as https://192.0.2.1:8400.'),
    cfg.StrOpt('token_file', help="A file with an operator's token. It may be replaced while Neutron runs."),
    cfg.StrOpt('ca_file', help="The authority of the API's certificates. By default, those of the system."),
    cfg.FloatOpt('timeout', default=2, min=0.1, help='Seconds after which a silent controller is left for another.'),
    cfg.ListOpt('gateways', default=[],
                help='The switches with uplinks. PHYSNET:SWITCH serves the external networks of one physical '
                     'network, and a plain SWITCH serves all.'),
    cfg.ListOpt('pools6', default=[],
                help='The range from which IPv6 subnets are routed outside. PHYSNET=RANGE is for the external '
                     'network of one physical network, and a plain RANGE for any.'),
    cfg.BoolOpt('metadata', default=True, help="Whether guests can ask for Nova's metadata."),
    cfg.IPOpt('service_ip', default=constants.METADATA_V4_IP, version=4,
              help='Where guests ask for metadata and names.'),
    cfg.IntOpt('sweep_interval', default=600, min=1, help='Seconds between comparisons of everything.'),
    cfg.IntOpt('max_strays', default=20, min=0,
               help='A comparison deletes nothing if Tern has more resources than this that Neutron has no record of.'),
]
cfg.CONF.register_opts(OPTIONS, 'tern')


def list_options() -> list[tuple[str, list[Any]]]:
    return [('tern', OPTIONS)]


def load(arguments: list[str]) -> None:
    """Reads Neutron's files in a process other than its server."""
    db_options.set_defaults(cfg.CONF)
    cfg.CONF.register_opt(cfg.StrOpt('dns_domain'))
    cfg.CONF(arguments, project='neutron')


def connect() -> Tern:
    options = cfg.CONF.tern
    for name in ('urls', 'token_file'):
        if not options[name]:
            raise cfg.RequiredOptError(name, cfg.OptGroup('tern'))
    return Tern(options.urls, options.token_file, options.ca_file, options.timeout)


def gateways(physical_network: str | None) -> list[str]:
    entries = (entry.rpartition(':') for entry in cfg.CONF.tern.gateways if entry)
    return sorted({switch.strip() for physical, _, switch in entries if physical.strip() in ('', physical_network)})


def pools6(physical_network: str | None = None) -> list[str]:
    """Those of one physical network, or all."""
    entries = (entry.rpartition('=') for entry in cfg.CONF.tern.pools6 if entry)
    return sorted({pool.strip() for physical, _, pool in entries
                   if physical_network is None or physical.strip() in ('', physical_network)})


def dns_domain() -> str | None:
    """Neutron's default domain means that it keeps no names."""
    domain: str = (cfg.CONF.dns_domain or '').lower().removesuffix('.')
    return domain if domain and domain + '.' != constants.DNS_DOMAIN_DEFAULT else None
