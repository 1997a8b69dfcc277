"""What Tern cannot do is refused with its reason, and what is accepted is in Tern."""
import contextlib

from tests.cloud import database, rack
from tests.cloud.api import Project, Rejected, ip_of
from tests.cloud.processes import NEUTRON
from tests.cloud.stack import CloudTest, await_delivery


class RefusalTest(CloudTest):
    @contextlib.contextmanager
    def refused(self, reason):
        with self.subTest(reason):
            with self.assertRaisesRegex(Rejected, f'^400 .*Tern cannot provide.*{reason}'):
                yield

    def test_networks_and_subnets(self):
        project = self.project
        with self.refused('MTU is 500'):
            project.create('network', mtu=500)
        network = project.create('network')
        for reason, fields in {
            'must be /64': {'cidr': '2001:db8::/80', 'ip_version': 6},
            'gateway must be 2001:db8::': {'cidr': '2001:db8::/64', 'ip_version': 6, 'gateway_ip': '2001:db8::9'},
            'no port can have 2001:db8::1': {'cidr': '2001:db8::/64', 'ip_version': 6},
            'shared subnet pool': {'cidr': '2001:db8:100::/64', 'ip_version': 6, 'gateway_ip': '2001:db8:100::1'},
            'from /8 to /30': {'cidr': '10.0.0.0/7'},
            'must be a host': {'gateway_ip': '10.0.1.1'},
            'next hop 0.0.0.0': {'host_routes': [{'destination': '10.1.0.0/24', 'nexthop': '0.0.0.0'}]},
        }.items():
            with self.refused(reason):
                project.create('subnet', network_id=network['id'], **{'cidr': '10.0.0.0/24', 'ip_version': 4, **fields})
        self.assertEqual([[]], [each['subnets'] for each in project.call('GET', 'networks?project_id=' + project.id)])

    def test_networks_on_which_no_guest_can_boot(self):
        project, external = self.project, {'router:external': True}
        with self.refused('external network cannot be shared'):
            project.create('network', shared=True, **external)
        with self.refused('port security cannot be turned off on a flat or vlan network'):
            rack.network(project, 131, port_security_enabled=False)
        shared = project.create('network', shared=True)
        outside = project.create('network', port_security_enabled=False, **external)
        for network in shared, outside:
            self.addCleanup(project.delete, 'network', network)
        vlan = rack.network(project, 131)
        outside_vlan = rack.network(project, 132, port_security_enabled=False, **external)
        for network in vlan, outside_vlan:
            self.addCleanup(project.delete, 'network', network)
        for reason, network, fields in (
                ('cannot be shared', shared, external), ('cannot be shared', outside, {'shared': True}),
                ('port security', vlan, {'port_security_enabled': False}),
                ('port security', outside_vlan, {'router:external': False})):
            with self.refused(reason):
                project.update('network', network, **fields)
        with self.refused('cannot be shared'):
            project.create('rbac_policy', object_type='network', object_id=outside['id'], action='access_as_shared',
                           target_tenant=Project().id)

    def test_what_ports_of_a_vlan_cannot_have(self):
        subnet = rack.subnet(self)
        with self.refused('port security'):
            self.project.port(subnet, port_security_enabled=False, security_groups=[])
        with self.refused('virtual IPv6'):
            self.project.port(subnet, allowed_address_pairs=[{'ip_address': '2001:db8::77'}])

    def test_an_older_network_without_port_security_goes_on_working(self):
        subnet = self.project.subnet()
        database.sql('UPDATE networksecuritybindings SET port_security_enabled = FALSE WHERE network_id = %s',
                     subnet['network_id'])
        self.project.update('network', {'id': subnet['network_id']}, mtu=1400, port_security_enabled=False)
        self.project.port(subnet, port_security_enabled=True)
        self.assert_in_step()

    def test_a_network_is_in_error_while_it_has_only_ipv6(self):
        project = self.project
        network = project.create('network')
        self.addCleanup(project.delete, 'network', network)
        project.subnet6({'network_id': network['id']}, cidr='fd00::/64')
        await_delivery()
        self.assertEqual('ERROR', project.show('network', network)['status'])
        self.assertIn('add an IPv4 subnet', self.neutron.command('diff').stdout)
        subnet = project.create('subnet', network_id=network['id'], ip_version=4, cidr='10.0.0.0/24')
        project.await_status('network', network, 'ACTIVE')
        project.delete('subnet', subnet)
        project.await_status('network', network, 'ERROR')

    def test_what_ipv6_needs_beside_it(self):
        project = self.project
        subnet = project.subnet(router=project.create('router'))
        project.port(subnet)
        with self.refused('make the subnet before them'):
            project.subnet6(subnet, 'dhcpv6-stateful', cidr='2001:db8::/64', gateway_ip='2001:db8::1')
        six = project.subnet6(subnet, cidr='2001:db8::/64')
        for reason, request in {
            'only one IPv6 subnet': lambda: project.subnet6(subnet, cidr='2001:db8:1::/64'),
            'only one IPv4 subnet': lambda: project.create('subnet', network_id=subnet['network_id'], ip_version=4,
                                                           cidr='10.0.1.0/24'),
            'DHCP must be on for both': lambda: project.update('subnet', subnet, enable_dhcp=False),
            'only IPv4 subnets can list': lambda: project.update('subnet', six, dns_nameservers=['2001:db8::53']),
            'the same router': lambda: project.attach(project.create('router'), subnet_id=six['id']),
            'extension headers': lambda: project.allow(project.group(), ethertype='IPv6', protocol='ipv6-frag'),
        }.items():
            with self.refused(reason):
                request()
        stateful = project.subnet6(project.subnet(), 'dhcpv6-stateful', cidr='fd00::/64', gateway_ip='fd00::1')
        port = project.port(stateful)
        self.assert_in_step()
        self.assertEqual(ip_of(port, 6), self.tern.get(project, 'ports', port)['ip6'])

    def test_no_guest_gets_the_first_ipv6_address_of_a_subnet_with_no_gateway(self):
        # While a router has only the IPv4 subnet, IPv6 is left out.
        for subnet in self.project.subnet(), self.project.subnet(router=self.project.create('router')):
            six = self.project.subnet6(subnet, 'dhcpv6-stateful', cidr='fd00::/64', gateway_ip=None,
                                       allocation_pools=[{'start': 'fd00::2', 'end': 'fd00::99'}])
            with self.refused('only a router can have fd00::1'):
                self.project.create('port', network_id=subnet['network_id'], fixed_ips=[
                    {'subnet_id': subnet['id']}, {'subnet_id': six['id'], 'ip_address': 'fd00::1'}])

    def test_a_seventeenth_port_with_a_pair_from_outside_its_subnet(self):
        subnet = rack.subnet(self)
        port = {'network_id': subnet['network_id'], 'allowed_address_pairs': [{'ip_address': '198.51.100.7'}]}
        for _ in range(16):
            self.project.create('port', **port)
        with self.refused('ports that share 198.51.100.7'):
            self.project.create('port', **port)

    def test_ports_and_groups(self):
        project = self.project
        subnet, group = project.subnet(dns_nameservers=['0.0.0.0']), project.group()
        port = project.port(subnet, security_groups=[group['id']],
                            allowed_address_pairs=[{'ip_address': '10.0.0.77/24'}])
        reserved = '224.0.0.18' if NEUTRON < 29 else '240.0.0.18'  # 29 refuses the first itself.
        for reason, fields in {
            '2 fixed IPs': {'fixed_ips': [{'subnet_id': subnet['id']}] * 2},
            '0 fixed IPs': {'fixed_ips': []},
            'DHCP options': {'extra_dhcp_opts': [{'opt_name': 'tftp-server', 'opt_value': '10.0.0.9'}]},
            'vNIC type direct': {'binding:vnic_type': 'direct'},
            'reserved': {'mac_address': '0e:74:00:00:00:01'},
            'not unicast': {'allowed_address_pairs': [{'ip_address': reserved}]},
            'gateway address': {'fixed_ips': [{'ip_address': '10.0.0.1'}], 'binding:host_id': 'hv-0'},
            'lists it as a pair': {'allowed_address_pairs': [{'ip_address': '10.0.0.1/32'}]},
        }.items():
            with self.refused(reason):
                project.port(subnet, **fields)
            with self.refused(reason):
                project.update('port', port, **fields)
        self.assertEqual([port['revision_number']], [
            each['revision_number'] for each in project.call('GET', 'ports?network_id=' + subnet['network_id'])])
        bare = project.subnet(gateway_ip=None, allocation_pools=[{'start': '10.0.0.2', 'end': '10.0.0.9'}])
        project.port(bare, allowed_address_pairs=[{'ip_address': '10.0.0.1'}])
        with self.refused('lists it as a pair'):
            project.update('subnet', bare, gateway_ip='10.0.0.1')
        first, second = ({'ip_address': f'10.0.0.{host}'} for host in (200, 201))
        older = project.port(bare, allowed_address_pairs=[first, second])
        database.sql('UPDATE subnets SET gateway_ip = %s WHERE id = %s', first['ip_address'], bare['id'])
        project.update('subnet', bare, enable_dhcp=False)
        project.update('port', older, allowed_address_pairs=[first])
        outside = project.create('network', **{'router:external': True})
        self.addCleanup(project.delete, 'network', outside)
        with self.refused('on an external network'):
            project.create('port', network_id=outside['id'])
        with self.refused('stateless'):
            project.create('security_group', name='group', stateful=False)
        with self.refused('only TCP and UDP'):
            project.allow(group, protocol='sctp', port_range_min=1, port_range_max=2)
        for family in 'IPv4', 'IPv6':
            with self.refused('extension headers'):
                project.allow(group, ethertype=family, protocol='hopopt')
        project.allow(group, protocol='icmp', port_range_min=0)
        project.allow(group, protocol='0')

        tiny = project.subnet('10.0.0.0/30', gateway_ip=None)
        project.port(tiny, fixed_ips=[{'ip_address': '10.0.0.2'}])
        with self.refused('keep one address free'):
            project.port(tiny)
        self.assert_in_step()

    def test_every_spelling_of_a_mac_is_one_value(self):
        port = self.project.port(self.project.subnet(), mac_address='FA16.3E00.0001')
        spellings = '0000.5e00.0101', '0:0:5e:0:1:1', '00-00-5E-00-01-01', '00005e000101', 'fa-16-3e-0-0-1'
        self.project.update('port', port, allowed_address_pairs=[
            {'ip_address': f'10.1.0.{host}', 'mac_address': mac} for host, mac in enumerate(spellings, 1)])
        self.assert_in_step()
        self.assertEqual(['00:00:5e:00:01:01'] * 4 + [None], [
            pair.get('mac') for pair in self.tern.get(self.project, 'ports', port)['allowed_address_pairs']])

    def test_every_spelling_of_a_protocol_is_one_value(self):
        project, group = self.project, self.project.group()
        project.port(project.subnet(), security_groups=[group['id']])
        self.assertEqual('6', project.allow(group, protocol='006')['protocol'])
        for spelling in 'TCP', 6, ' 6', '+6', '0_6':
            self.assertRaisesRegex(Rejected, '^409 .*already exists', project.allow, group, protocol=spelling)
        for wrong in 6.5, True:
            self.assertRaisesRegex(Rejected, '^400 ', project.allow, group, protocol=wrong)
        project.call('POST', 'security-group-rules', {'security_group_rules': [
            {'security_group_id': group['id'], 'direction': 'ingress', 'ethertype': 'IPv6', 'protocol': '01'}]})
        self.assert_in_step()
        self.assertCountEqual([None, None, 'tcp', 'icmp'], [
            rule.get('protocol') for rule in self.tern.get(project, 'security-groups', group)['rules']])

    def test_an_id_in_capitals_is_the_same_id(self):
        project = self.project
        network, group, peers = project.create('network'), project.group(), project.group()
        shouted = {'network_id': network['id'].upper()}
        project.create('subnet', ip_version=4, cidr='10.0.0.0/24', **shouted)
        project.port(shouted, security_groups=[group['id']])
        project.allow({'id': group['id'].upper()}, remote_group_id=peers['id'].upper())
        self.assert_in_step()
        self.assertIn({'direction': 'ingress', 'remote_group': peers['id']},
                      self.tern.get(project, 'security-groups', group)['rules'])

    def test_projects_that_differ_only_in_case_are_two_tenants(self):
        twins = self.project, Project(self.project.id.upper(), self.project.token)
        with self.stack.driver_locked_out():
            networks = [self.project.create('network', project_id=twin.id) for twin in twins]
        self.assert_in_step()
        self.assertTrue(all(self.tern.get(twin, 'networks', network) for twin, network in zip(twins, networks)))

    def test_addresses_are_added_all_or_none(self):
        project = self.project
        group, offices = project.group(), project.create('address_group', name='offices')
        project.call('POST', 'security-group-rules', {'security_group_rules': [
            {'security_group_id': group['id'], 'direction': 'ingress', 'protocol': str(number),
             'remote_address_group_id': offices['id']} for number in range(200, 220)]})

        def add(count):
            addresses = [f'198.51.100.{host}/32' for host in range(count)]
            return project.call('PUT', f"address-groups/{offices['id']}/add_addresses", {'addresses': addresses})

        with self.refused('the limit is 1000'):
            add(50)
        self.assertEqual([], project.show('address_group', offices)['addresses'])
        self.assertEqual(3, len(add(3)['addresses']))
        self.assertRaisesRegex(Rejected, '^400 .*already exist', add, 4)

    def test_routers(self):
        project = self.project
        router = self.router_with_gateway()
        subnet = project.subnet()
        project.attach(router, port_id=project.port(subnet, fixed_ips=[{'ip_address': '10.0.0.1'}])['id'])
        with self.refused('without source NAT'):
            project.update('router', router, external_gateway_info={
                'network_id': self.stack.public['id'], 'enable_snat': False})
        with self.refused('several projects'):
            Project().subnet('10.0.1.0/24', router)
        with self.refused("subnet's gateway address"):
            project.attach(project.create('router'), port_id=project.port(subnet)['id'])
        with (self.refused("subnet's gateway address") if NEUTRON == 21
              else self.assertRaisesRegex(Rejected, '^409 .*GatewayIpInUse')):  # Later releases refuse it themselves.
            project.update('subnet', subnet, gateway_ip=None)
        for reason, hops in ('several routes', ['10.0.0.8', '10.0.0.9']), ('not outside', ['203.0.113.1']):
            with self.refused(reason):
                project.update('router', router, routes=[{'destination': '10.1.0.0/24', 'nexthop': ip} for ip in hops])
        self.assertEqual(2, len(project.call('GET', 'ports?device_id=' + router['id'])))
        self.assert_in_step()
