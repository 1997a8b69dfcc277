"""Security groups, with address groups written out as one rule for each member."""
import json

from neutron_lib import constants

from networking_tern.db.snapshot import Row, Snapshot
from networking_tern.model import Fields, Unsupported, require
from networking_tern.translate import addresses

_MAX_RULES = 1000
_PROTOCOLS = {1: 'icmp', 2: 'igmp', 4: 'ipip', 6: 'tcp', 17: 'udp', 47: 'gre', 50: 'esp', 51: 'ah', 112: 'vrrp',
              132: 'sctp'}
_EXTENSION_HEADERS = (43, 44, 51, 60)


def group(db: Snapshot, name: str) -> Fields | None:
    row = db.row('securitygroups', id=name)
    if not row:
        return None
    require(row.stateful, 'stateless groups are not supported', {'rules': []})
    distinct = {}
    problems = []
    for rule in db.rows('securitygrouprules', security_group_id=name):
        try:
            traffic = _traffic(rule)
            for remote in _remotes(db, rule):
                whole = {'direction': rule.direction, **traffic, **remote}
                distinct[json.dumps(whole)] = whole
        except Unsupported as problem:
            problems.append(f'rule {rule.id}: {problem}')
    if len(distinct) > _MAX_RULES:
        problems.append(f'it has {len(distinct)} rules, counting each member of an address group, '
                        f'and the limit is {_MAX_RULES}')
    fields = {'rules': [distinct[text] for text in sorted(distinct)[:_MAX_RULES]]}
    require(not problems, '; '.join(problems[:3]), fields)
    return fields


def _is_ipv4(rule: Row) -> bool:
    return bool(rule.ethertype == constants.IPv4)


def _traffic(rule: Row) -> Fields:
    number = int(constants.IP_PROTOCOL_MAP.get(rule.protocol, rule.protocol or 0))
    family: Fields = {} if _is_ipv4(rule) else {'family': 'ipv6'}
    # The number of hopopt is 0, which as a number means any protocol.
    require(rule.protocol != constants.PROTO_NAME_HOPOPT and not (family and number in _EXTENSION_HEADERS),
            'the extension headers of IPv6 cannot be filtered by')
    if not number:
        return family
    is_icmp6 = family and number == constants.PROTO_NUM_IPV6_ICMP
    protocol: str | int = 'icmp' if is_icmp6 else _PROTOCOLS.get(number) or number
    names = ('icmp_type', 'icmp_code') if protocol == 'icmp' else ('port_min', 'port_max')
    bounds = {name: bound for name, bound in zip(names, (rule.port_range_min, rule.port_range_max))
              if bound is not None}
    require(not bounds or protocol in ('icmp', 'tcp', 'udp'), 'only TCP and UDP can be filtered by port')
    return {**family, 'protocol': protocol, **bounds}


def _remotes(db: Snapshot, rule: Row) -> list[Fields]:
    if rule.remote_group_id:
        return [{'remote_group': rule.remote_group_id}]
    if rule.remote_address_group_id:
        members = db.rows('address_associations', address_group_id=rule.remote_address_group_id)
        ranges = [member.address for member in members if addresses.is_ipv4(member.address) == _is_ipv4(rule)]
    else:
        ranges = [rule.remote_ip_prefix or constants.IPv4_ANY]
    return [{'remote_cidr': str(cidr)} if cidr.prefixlen else {} for cidr in map(addresses.prefix, ranges)]
