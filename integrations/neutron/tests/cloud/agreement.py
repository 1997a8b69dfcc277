"""Compares what the two APIs say of a project that shares nothing, without the driver's code."""
from tests.cloud.api import ip_of


def differences(project, tern):
    asked, held = set(_asked(project)), set(_held(project, tern))
    return [*(('only in Neutron', fact) for fact in asked - held), *(('only in Tern', fact) for fact in held - asked)]


def _asked(project):
    def listed(kinds):
        return {each['id']: each for each in project.call('GET', f'{kinds}?project_id={project.id}')}

    networks, ports, routers = listed('networks'), listed('ports').values(), listed('routers')
    yield from (('network', name) for name in networks)
    routers = {name: router for name, router in routers.items() if router['admin_state_up']}
    joined = {address['subnet_id']: port['device_id'] for port in ports for address in port['fixed_ips']
              if port['device_owner'] == 'network:router_interface' and port['device_id'] in routers}
    for name, subnet in listed('subnets').items():
        if subnet['ip_version'] == 4:
            yield 'subnet', name, subnet['cidr'], subnet['enable_dhcp'], joined.get(name)
    for name in joined.values():
        outside = (routers[name]['external_gateway_info'] or {}).get('external_fixed_ips', [])
        yield 'router', name, ip_of({'fixed_ips': outside})
        yield from (('route', name, route['destination'], route['nexthop']) for route in routers[name]['routes'])
    for floating in listed('floatingips').values():
        if floating['port_id'] and routers.get(floating['router_id'], {}).get('external_gateway_info'):
            yield 'floating IP', floating['floating_ip_address'], floating['port_id']
    groups = []
    for port in ports:
        if not port['device_owner'].startswith('network:'):
            network = networks[port['network_id']]
            yield 'port', port['id'], ip_of(port), port['admin_state_up'] and network['admin_state_up']
            yield from (('member', port['id'], group) for group in port['security_groups'])
            groups += set(port['security_groups']) - set(groups)
            if policy := port['qos_policy_id'] or network['qos_policy_id']:
                for rule in project.show('policy', {'id': policy})['rules']:
                    yield 'limit', port['id'], rule['max_kbps']
    rules = listed('security-group-rules').values() if groups else ()
    for group in groups:
        yield 'group', group
        for rule in rules:
            if rule['security_group_id'] == group:
                remotes = [rule['remote_group_id'] or rule['remote_ip_prefix']]
                if rule['remote_address_group_id']:
                    remotes = project.show('address_group', {'id': rule['remote_address_group_id']})['addresses']
                groups += {rule['remote_group_id']} - {None, *groups}
                for remote in remotes:
                    yield 'rule', group, rule['direction'], rule['ethertype'].lower(), rule['protocol'], remote


def _held(project, tern):
    def listed(kinds):
        return tern.items(project, kinds).items()

    subnets = dict(listed('subnets'))
    yield from (('network', name) for name, _ in listed('networks'))
    # A subnet with no router has an empty one of its own name.
    for name, subnet in subnets.items():
        router = subnet.get('router')
        yield 'subnet', name, subnet['cidr'], subnet['dhcp'], None if router == name else router
    for name, router in listed('routers'):
        if subnets.get(name, {}).get('router') != name:
            yield 'router', name, router.get('external_ip')
        yield from (('route', name, route['destination'], route['nexthop']) for route in router['routes'])
    yield from (('floating IP', floating['ip'], floating.get('port')) for _, floating in listed('floating-ips'))
    for name, port in listed('ports'):
        yield 'port', name, port['ip'], port['enabled']
        yield from (('member', name, group) for group in port['security_groups'])
        yield from (('limit', name, rate) for rate in port.get('limits', {}).values())
    for name, group in listed('security-groups'):
        yield 'group', name
        for rule in group['rules']:
            yield ('rule', name, rule['direction'], rule.get('family', 'ipv4'), rule.get('protocol'),
                   rule.get('remote_group') or rule.get('remote_cidr'))
