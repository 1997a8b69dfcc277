"""Metadata and names."""
import re

from neutron_lib import constants
from oslo_config import cfg

from networking_tern import config
from networking_tern.db.snapshot import Row, Snapshot
from networking_tern.model import NETWORK_NAMES_ONLY, Fields, require
from networking_tern.translate import addresses

_ID = re.compile('[A-Za-z0-9_][A-Za-z0-9_.:-]{0,127}')


def of_subnet(db: Snapshot, row: Row) -> Fields:
    """As under Neutron's DHCP agent, a subnet that lists name servers gets only those, and so no internal names."""
    metadata, address = cfg.CONF.tern.metadata, cfg.CONF.tern.service_ip
    is_clear = not addresses.prefix(row.cidr).overlaps(addresses.prefix(address))
    # Tern offers its name server only with a domain.
    domain = config.dns_domain() or (constants.DNS_DOMAIN_DEFAULT.removesuffix('.') if is_clear else None)
    if db.rows('dnsnameservers', subnet_id=row.id):
        domain = None
    if not metadata and not domain:
        return {'metadata': None, 'dns_domain': None, 'service_ip': None}
    require(is_clear, f'{row.cidr} holds {address}, where guests ask for metadata and names')
    return {'metadata': metadata, 'dns_domain': domain, 'service_ip': address}


def of_port(db: Snapshot, row: Row, ip: str) -> Fields:
    is_instance = row.device_owner.startswith('compute:') and all(
        _ID.fullmatch(text or '') for text in (row.device_id, row.project_id))
    name = _hostname(db, row.id, ip)
    # The tenant has all networks of this one's owner, and another project must not learn the names on the others.
    is_visitor = row.project_id != db.row('networks', id=row.network_id).project_id
    # Such a name is from before the domain was changed, and is worth no outage.
    return {'hostname': None if '.' in (name or '') else name, 'instance_id': row.device_id if is_instance else None,
            'project_id': row.project_id if is_instance else None, **({NETWORK_NAMES_ONLY: True} if is_visitor else {})}


def check_name(db: Snapshot, port: str) -> None:
    name = _hostname(db, port, '') or ''
    require('.' not in name, f'its name {name} must lie directly under {config.dns_domain()}')


def _hostname(db: Snapshot, port: str, ip: str) -> str | None:
    record, domain = db.row('portdnses', port_id=port), config.dns_domain()
    if not domain:
        return None
    if not record or not record.dns_name:
        return 'host-' + ip.replace('.', '-')  # as in Neutron's dns_assignment
    return str(record.dns_name.lower().removesuffix('.').removesuffix('.' + domain))
