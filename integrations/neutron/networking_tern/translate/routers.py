"""Routers and floating IPs."""
from networking_tern.db.snapshot import Row, Snapshot
from networking_tern.model import Fields, Unsupported, require
from networking_tern.translate import addresses, forwardings, ipv6, networks, ports, segments, uplinks

BARE: Fields = {'routes': [], 'external_network': None, 'external_ip': None}
NO_INTERFACE_OUTSIDE = 'a router cannot have an interface on an external network; make that its gateway instead'


def interfaces(db: Snapshot, name: str) -> list[Row]:
    """The router's addresses in its subnets."""
    legs = [leg.port_id for leg in db.rows('routerports', router_id=name) if leg.port_type != 'network:router_gateway']
    return db.rows_of('ipallocations', 'port_id', legs)


def projects(db: Snapshot, name: str) -> set[str]:
    """The owners of the networks that it joins."""
    joined = db.rows_of('networks', 'id', (address.network_id for address in interfaces(db, name)))
    return {network.project_id for network in joined}


def router(db: Snapshot, name: str) -> Fields | None:
    row = db.row('routers', id=name)
    if not row:
        subnet = db.row('subnets', id=name)
        return BARE if subnet and networks.router_of(db, subnet) == name else None
    try:
        fields = {**BARE, 'routes': _routes(db, name, _subnets(db, name)), **_way_out(db, row)}
    except Unsupported as problem:
        raise Unsupported(str(problem), BARE) from None
    working = fields if row.admin_state_up else None
    for address in interfaces(db, name):
        require(address.ip_address == db.row('subnets', id=address.subnet_id).gateway_ip,
                f"an interface must have its subnet's gateway address, and {address.ip_address} is not that",
                working or BARE)
        require(not segments.is_external(db, address.network_id), NO_INTERFACE_OUTSIDE, working or BARE)
    return working


def floating_ip(db: Snapshot, name: str) -> Fields | None:
    row = db.row('floatingips', id=name)
    port = row and target(db, row)
    if not port:
        return None
    require(len(db.rows('floatingips', fixed_port_id=port)) <= 1, 'a port can have only one floating IP')
    require(not db.rows('routerports', port_id=port), "a router's port cannot have a floating IP")
    through = db.row('routers', id=row.router_id)
    if not through or not through.admin_state_up or not _way_out(db, through):
        return None
    if not ports.is_enabled(db, row.floating_port_id):
        return None
    return {'external_network': row.floating_network_id, 'ip': row.floating_ip_address, 'port': port}


def target(db: Snapshot, floating: Row) -> str | None:
    """The port that has a floating IP in Tern."""
    return str(floating.fixed_port_id or '') or forwardings.door(db, floating.id)


def leads_to_port(db: Snapshot, floating: Row, only_working: bool = True) -> bool:
    """Whether a floating IP's router has an interface in its port's subnet."""
    port = target(db, floating)
    return port is not None and any(
        floating.router_id in ipv6.routers_at(db, db.row('subnets', id=address.subnet_id), only_working)
        for address in ports.fixed(db, port, 4))


def _subnets(db: Snapshot, name: str) -> list[Row]:
    require(len(projects(db, name)) <= 1, 'a router cannot join the networks of several projects')
    return db.rows_of('subnets', 'id', (address.subnet_id for address in interfaces(db, name)))


def _routes(db: Snapshot, name: str, subnets: list[Row]) -> list[Fields]:
    routes = addresses.routes(db.rows('routerroutes', router_id=name))
    for route in routes:
        hop = addresses.prefix(route['nexthop'])
        require(any(hop.overlaps(addresses.prefix(subnet.cidr)) for subnet in subnets),
                f"the next hop {route['nexthop']} must be in one of the router's subnets, and not outside")
    in_use = [addresses.prefix(subnet.cidr) for subnet in subnets
              if subnet.ip_version == 4 or _joins_both(db, name, subnet)]
    return [route for route in routes if any(map(addresses.prefix(route['nexthop']).overlaps, in_use))]


def _joins_both(db: Snapshot, name: str, subnet6: Row) -> bool:
    return bool(ipv6.in_use(db, subnet6.network_id)) and any(
        networks.router_of(db, row) == name for row in ipv6.subnets(db, subnet6.network_id, 4))


def _way_out(db: Snapshot, row: Row) -> Fields:
    if not row.gw_port_id:
        return {}
    require(row.enable_snat, 'a gateway without source NAT is not supported')
    outside = ports.fixed(db, row.gw_port_id, 4)
    require(len(outside) == 1, f'its gateway has {len(outside)} IPv4 addresses, and must have exactly one')
    if not ports.is_enabled(db, row.gw_port_id) or uplinks.is_barred(db, outside[0].network_id):
        return {}
    return {'external_network': outside[0].network_id, 'external_ip': outside[0].ip_address}
