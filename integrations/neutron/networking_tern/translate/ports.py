"""Guests' ports, and where they are bound."""
import json
from typing import Iterable

import netaddr

from networking_tern.db.snapshot import Row, Snapshot
from networking_tern.model import ANTI_SPOOFING, Fields, require, require_at_most
from networking_tern.translate import addresses, forwardings, ipv6, policies, segments, services, uplinks

_RESERVED_MACS = ('00:00:00:00:00:00', '02:74:72', '0e:74', '0e:8')
MOST_PAIRS = 10
NO_PORT_SECURITY = 'port security cannot be turned off on a flat or vlan network yet; give its ports address pairs'
DETAILS = ('ipallocations', 'ml2_port_bindings', 'portsecuritybindings', 'securitygroupportbindings',
           'allowedaddresspairs', 'extradhcpopts', 'portdnses', 'qos_port_policy_bindings')


def load(db: Snapshot, names: Iterable[str]) -> None:
    """Reads many ports with one query for each table."""
    present = [row.id for row in db.rows_of('ports', 'id', names)]
    for table in DETAILS:
        db.rows_of(table, 'port_id', present)


def is_guests(row: Row) -> bool:
    """The other ports only hold an address for a router, a floating IP or a former backend."""
    return not row.device_owner.startswith(segments.NOT_GUESTS)


def is_another_drivers(db: Snapshot, row: Row) -> bool:
    """Such as SR-IOV's. To Tern it is one more machine on the physical segment."""
    return bool(segments.physical(db, row.network_id)) and any(
        binding.vnic_type != 'normal' for binding in db.rows('ml2_port_bindings', port_id=row.id))


def port(db: Snapshot, name: str) -> Fields | None:
    row = db.row('ports', id=name)
    if row and forwardings.is_door(row):
        return _door(db, row)
    if not row or not is_guests(row) or is_another_drivers(db, row):
        return None
    _check(db, row)
    address, = fixed(db, name, 4)
    switch, destination = placement(db, name)
    if address.ip_address == db.row('subnets', id=address.subnet_id).gateway_ip:
        require(not switch, "only a router can have the subnet's gateway address")
        return None
    groups = sorted(binding.security_group_id for binding in db.rows('securitygroupportbindings', port_id=name))
    require_at_most(16, groups, 'security groups')
    dual = bool(ipv6.in_use(db, row.network_id))
    ip6 = {'ip6': each.ip_address for each in fixed(db, name, 6) if dual}
    return {'subnet': address.subnet_id, 'ip': address.ip_address, 'mac': _mac(row.mac_address), **ip6,
            'security_groups': groups, **_security(db, name), 'allowed_address_pairs': _pairs(db, row, dual),
            'enabled': is_enabled(db, name) and not uplinks.would_untag(db, row.network_id, switch),
            'iface_id': name, 'switch': switch, 'migrating_to': destination, 'limits': policies.of_port(db, row),
            **services.of_port(db, row, address.ip_address)}


def fault(db: Snapshot, name: str) -> str:
    row = db.row('ports', id=name)
    if row and is_guests(row) and uplinks.would_untag(db, row.network_id, placement(db, name)[0]):
        return f"it is disabled, since its host's uplink/{row.network_id} would send its frames untagged"
    return ''


def _security(db: Snapshot, name: str) -> Fields:
    secure = all(setting.port_security_enabled for setting in db.rows('portsecuritybindings', port_id=name))
    return {'filtered': True} if secure else {'filtered': False, ANTI_SPOOFING: False}


def _door(db: Snapshot, row: Row) -> Fields | None:
    ip6 = {'ip6': each.ip_address for each in fixed(db, row.id, 6) if ipv6.in_use(db, row.network_id)}
    return next(({'subnet': address.subnet_id, 'ip': address.ip_address, 'mac': _mac(row.mac_address), **ip6,
                  'allowed_address_pairs': [], 'enabled': is_enabled(db, row.id)}
                 for address in fixed(db, row.id, 4)), None)


def is_enabled(db: Snapshot, name: str) -> bool:
    row = db.row('ports', id=name)
    return bool(row.admin_state_up and db.row('networks', id=row.network_id).admin_state_up)


def fixed(db: Snapshot, name: str, version: int) -> list[Row]:
    rows = db.rows('ipallocations', port_id=name)
    return [row for row in rows if addresses.is_ipv4(row.ip_address) == (version == 4)]


def lacks_ipv6(db: Snapshot, row: Row) -> bool:
    """Tern gives each port of a subnet an address. In a subnet for SLAAC, Neutron will give it the same."""
    return not fixed(db, row.id, 6) and not all(map(ipv6.is_slaac, ipv6.subnets(db, row.network_id)))


def placement(db: Snapshot, name: str) -> tuple[str | None, str | None]:
    """The port's switch, and the one that it is migrating to.

    A binding with a host counts even while it reads `unbound`. Neutron commits that state for a moment whenever it
    changes a profile or activates a binding, and the guest runs on meanwhile.
    """
    bindings = [row for row in db.rows('ml2_port_bindings', port_id=name) if row.vif_type != 'binding_failed']
    active = next((row for row in bindings if row.status == 'ACTIVE' and row.host), None)
    if not active:
        return None, None
    second = [row.host for row in bindings if row.status == 'INACTIVE' and row.vif_type != 'unbound']
    announced = json.loads(active.profile or '{}').get('migrating_to')
    return active.host, next((host for host in (announced, *sorted(second)) if host and host != active.host), None)


def _check(db: Snapshot, row: Row) -> None:
    require(not segments.is_external(db, row.network_id) or segments.physical(db, row.network_id),
            'guests cannot be on an external network that is neither flat nor vlan; use a router and a floating IP')
    count = len(fixed(db, row.id, 4))
    require(count == 1, f'it has {count} fixed IPs of IPv4, and must have exactly one')
    require(len(fixed(db, row.id, 6)) <= 1 and not lacks_ipv6(db, row),
            'on a network with IPv6, it must have exactly one such address')
    require(_security(db, row.id)['filtered'] or not segments.physical(db, row.network_id), NO_PORT_SECURITY)
    require(not db.rows('extradhcpopts', port_id=row.id), 'extra DHCP options are not supported')
    for binding in db.rows('ml2_port_bindings', port_id=row.id):
        require(binding.vnic_type == 'normal', f'the vNIC type {binding.vnic_type} needs a flat or vlan network')


def _mac(text: str) -> str:
    """Neutron keeps some as they were typed, such as 0000.5e00.0101."""
    mac = str(netaddr.EUI(text, dialect=netaddr.mac_unix_expanded))
    require(not int(mac[:2], 16) & 1, f'the MAC {mac} is not unicast')
    require(not mac.startswith(_RESERVED_MACS), f'the MAC {mac} is reserved')
    return mac


def _pairs(db: Snapshot, row: Row, dual: bool) -> list[Fields]:
    pairs = set()
    for pair in db.rows('allowedaddresspairs', port_id=row.id):
        cidr = addresses.prefix(pair.ip_address)
        require(cidr.prefixlen < 128 or not segments.physical(db, row.network_id),
                'virtual IPv6 addresses are not supported on a flat or vlan network, but a pair may have a range')
        ip = str(cidr[0] if cidr.num_addresses == 1 else cidr)
        if '/' not in ip and cidr.version == 4:
            addresses.require_unicast(ip, 'the address pair')
        mac = _mac(pair.mac_address)
        require(mac == _mac(row.mac_address) or not segments.physical(db, row.network_id),
                'on a flat or vlan network, an address pair cannot have a MAC of its own')
        if dual or cidr.version == 4:
            pairs.add((ip, mac))
    require_at_most(MOST_PAIRS, pairs, 'address pairs')
    return [{'ip': ip} if mac == _mac(row.mac_address) else {'ip': ip, 'mac': mac} for ip, mac in sorted(pairs)]
