"""Judges a request by the state that it is about to commit."""
from neutron_lib import constants

from networking_tern import model, translate
from networking_tern.db import virtual_ips
from networking_tern.db.snapshot import Snapshot
from networking_tern.model import Fields, Key, require, require_at_most
from networking_tern.translate import addresses, ipv6, networks, policies, ports, routers, scope, segments


def check(db: Snapshot, key: Key) -> None:
    """Raises Unsupported."""
    if key.kind == model.QOS_POLICY:
        policies.limits(db, key.name)
    elif key.kind == model.ADDRESS_GROUP:  # Another project's group may go to ERROR, but cannot stop its owner.
        owners = {row.project_id for row in db.rows('address_groups', id=key.name)}
        for group in scope.meant_by(db, key):
            if db.row('securitygroups', id=group.name).project_id in owners:
                _check_resource(db, group)
    elif key.kind != model.NETWORK_PORTS:
        for resource in scope.meant_by(db, key):
            _check_resource(db, resource)


def check_use(db: Snapshot, network_id: str) -> None:
    """For a network that is newly offered to guests in some way. An older one stays free to change otherwise."""
    external = segments.is_external(db, network_id)
    shared = any(grant.action == 'access_as_shared' for grant in db.rows('networkrbacs', object_id=network_id))
    require(not (external and shared) or segments.physical(db, network_id),
            'an external network cannot be shared unless it is flat or vlan, since guests cannot be on it; '
            'routers and floating IPs need no sharing')
    require(not external or not any(port.device_owner in constants.ROUTER_INTERFACE_OWNERS
                                    for port in db.rows('ports', network_id=network_id)), routers.NO_INTERFACE_OUTSIDE)
    for subnet in ipv6.subnets(db, network_id):  # It may have been external until now.
        ipv6.check_origin(db, subnet)
    if (shared or not external) and segments.physical(db, network_id):
        require(all(row.port_security_enabled for row in db.rows('networksecuritybindings', network_id=network_id)),
                ports.NO_PORT_SECURITY)


def check_pairs(db: Snapshot, names: set[str]) -> None:
    """For ports that get a pair, an address or another gateway. Any other stays free to change, whatever it has."""
    check_gateway_pairs(db, names)
    for subnet_id, ip, port in _listed(db, names):
        if '/' not in ip and addresses.is_ipv4(ip) and _takes_a_place(db, port, ip):
            sharers = virtual_ips.sharers(db.connection, subnet_id, ip)
            require_at_most(virtual_ips.MOST_PORTS, sharers, f'ports that share {ip}')


def _takes_a_place(db: Snapshot, name: str, ip: str) -> bool:
    """With broadcast, any number of ports may list an address under their own MACs."""
    port = db.row('ports', id=name)
    return bool(segments.physical(db, port.network_id)) or any(
        pair.ip_address.removesuffix('/32') == ip and pair.mac_address != port.mac_address
        for pair in db.rows('allowedaddresspairs', port_id=name))


def check_gateway_pairs(db: Snapshot, names: set[str]) -> None:
    for subnet_id, ip, port in _listed(db, names):
        require(ip != db.row('subnets', id=subnet_id).gateway_ip,
                f'only a router can have the gateway address {ip}, and port {port} lists it as a pair')


def _listed(db: Snapshot, names: set[str]) -> list[tuple[str, str, str]]:
    """The subnet, the address and the port of each of those ports' pairs."""
    db.rows_of('ipallocations', 'port_id', names)
    return sorted({(address.subnet_id, pair.ip_address.removesuffix('/32'), pair.port_id)
                   for pair in db.rows_of('allowedaddresspairs', 'port_id', names)
                   for address in ports.fixed(db, pair.port_id, 4)})


def check_ipv6(db: Snapshot, names: set[str]) -> None:
    """For the same ports, also while their network's IPv6 is left out."""
    for row in filter(ports.is_guests, db.rows_of('ports', 'id', names)):
        for ip in (address.ip_address for address in ports.fixed(db, row.id, 6)):
            require(int(addresses.prefix(ip)[0]) % 2 ** 64 > 1, f'only a router can have {ip}')


def _check_resource(db: Snapshot, key: Key) -> None:
    """Beyond the resource itself, this looks at what it would do to its neighbours."""
    fields = translate.fields(db, key)
    if key.kind == model.PORT and fields:
        _check_port(db, fields)
    elif key.kind == model.FLOATING_IP and fields:
        require(routers.leads_to_port(db, db.row('floatingips', id=key.name), only_working=False),
                "its port's subnet must be on its router")
    elif key.kind == model.SUBNET and fields:
        for holder in db.column('SELECT port_id FROM ipallocations WHERE ip_address = :ip AND subnet_id = :subnet',
                                ip=fields['gateway_ip'], subnet=key.name):
            ports.port(db, holder)
    elif key.kind == model.SUBNET:
        for subnet in db.rows('subnets', id=key.name):
            ipv6.check_origin(db, subnet)
    elif key.kind == model.NETWORK and not segments.is_for_guests(db, key.name):
        owners = db.query('SELECT DISTINCT device_owner FROM ports WHERE network_id = :name', name=key.name)
        require(segments.physical(db, key.name) or not any(map(ports.is_guests, owners)),
                "a network with guests' ports cannot be external, unless it is flat or vlan")
    elif key.kind == model.NETWORK:
        for subnet in ipv6.subnets(db, key.name):
            ipv6.check(db, subnet)
            guests = list(filter(ports.is_guests, db.rows('ports', network_id=key.name)))
            db.rows_of('ipallocations', 'port_id', (guest.id for guest in guests))
            require(not any(ports.lacks_ipv6(db, guest) for guest in guests),
                    'each of its ports would need an IPv6 address; make the subnet before them, or for SLAAC')


def _check_port(db: Snapshot, port: Fields) -> None:
    subnet = db.row('subnets', id=port['subnet'])
    if not subnet.gateway_ip:
        networks.subnet(db, subnet.id)
    elif segments.is_external(db, subnet.network_id):  # It may be the first guest there.
        networks.network(db, subnet.network_id)
        for each in db.rows('subnets', network_id=subnet.network_id):
            networks.subnet(db, each.id)
