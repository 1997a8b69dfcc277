"""Networks that are built through Neutron alone, and tried with real packets."""
from tests.cloud.api import Project, ip_of
from tests.cloud.machines import Guest
from tests.cloud.stack import OUTSIDE, CloudTest, await_delivery


class PacketTest(CloudTest):
    def test_a_network_from_its_first_port_to_its_deletion(self):
        project = self.project
        web, back = project.subnet('10.0.1.0/24'), project.subnet('10.0.2.0/24')
        one, two = Guest(project, web, 'hv-0'), Guest(project, back, 'hv-1')
        self.assertFalse(one.pings(two.ip))

        router = self.router_with_gateway()
        for subnet in (web, back):
            project.attach(router, subnet_id=subnet['id'])
        one.await_answer(two.ip)  # with the leases from before there was a router
        one.await_answer(OUTSIDE)
        for port in project.call('GET', 'ports?device_id=' + router['id']):
            project.await_status('port', port, 'ACTIVE')

        floating = self.floating_ip(two.port)
        project.await_status('floatingip', floating, 'ACTIVE')
        for kind, resource in ('port', two.port), ('network', {'id': back['network_id']}), ('router', router):
            project.update(kind, resource, admin_state_up=False)
            one.await_silence(two.ip)
            project.await_status(*(('floatingip', floating) if kind == 'router' else ('port', two.port)), 'DOWN')
            project.update(kind, resource, admin_state_up=True)
            one.await_answer(two.ip)

        for guest, subnet in (one, web), (two, back):
            project.delete('port', guest.port)
            project.detach(router, subnet_id=subnet['id'])
            project.delete('network', {'id': subnet['network_id']})
        project.await_status('floatingip', floating, 'DOWN')
        await_delivery()
        self.assertIsNone(self.tern.call('GET', 'tenants/' + project.id))

    def test_rules_open_and_shut(self):
        project, outside = self.project, self.stack.outside
        subnet, group = project.subnet(router=self.router_with_gateway()), project.group()
        virtual = project.port(subnet)
        guest = Guest(project, subnet, 'hv-0', security_groups=[group['id']],
                      allowed_address_pairs=[{'ip_address': ip_of(virtual)}])
        guest.run('ip', 'address', 'add', ip_of(virtual), 'dev', 'eth0')
        address = self.floating_ip(guest.port)['floating_ip_address']
        await_delivery()
        self.assertFalse(outside.pings(address))

        # Two spellings of one range, which stays open until both have gone.
        first, second = (project.allow(group, remote_ip_prefix=f'203.0.113.{host}/24') for host in (5, 9))
        outside.await_answer(address)
        outside.await_answer(self.floating_ip(virtual)['floating_ip_address'])
        self.assert_in_step()
        project.delete('security_group_rule', first)
        await_delivery()
        outside.await_answer(address)
        project.delete('security_group_rule', second)
        outside.await_silence(address)

        listed = project.create('address_group', addresses=['198.51.100.7/32', '2001:db8::/64'])
        project.allow(group, remote_address_group_id=listed['id'])
        for action, outcome in ('add_addresses', outside.await_answer), ('remove_addresses', outside.await_silence):
            project.call('PUT', f"address-groups/{listed['id']}/{action}", {'addresses': [OUTSIDE + '/32']})
            outcome(address)

    def test_a_virtual_ip_in_a_pairs_range(self):
        project = self.project
        subnet, group = project.subnet(router=self.router_with_gateway()), project.group()
        project.allow(group)
        guest = Guest(project, subnet, 'hv-0', security_groups=[group['id']],
                      allowed_address_pairs=[{'ip_address': '10.0.0.0/24'}])
        virtual = project.port(subnet)
        guest.run('ip', 'address', 'add', ip_of(virtual), 'dev', 'eth0')
        self.stack.outside.await_answer(self.floating_ip(virtual)['floating_ip_address'])

    def test_each_project_keeps_its_groups_on_a_shared_network(self):
        owner, visitor = self.project, Project()
        subnet, group = owner.subnet(), visitor.group()
        owner.create('rbac_policy', object_type='network', object_id=subnet['network_id'], action='access_as_shared',
                     target_tenant=visitor.id)
        host, guest = Guest(owner, subnet, 'hv-0'), Guest(visitor, subnet, 'hv-1', security_groups=[group['id']])
        rule = visitor.allow(group, protocol='icmp')
        host.await_answer(guest.ip)
        self.assertFalse(guest.pings(host.ip))
        visitor.delete('security_group_rule', rule)
        host.await_silence(guest.ip)

        visitor.delete('port', guest.port)
        await_delivery()
        self.assertEqual(host.port['security_groups'], list(self.tern.items(owner, 'security-groups')))

    def test_ipv6_is_added_to_running_guests_and_leads_outside(self):
        project, admin, outside = self.project, self.stack.admin, self.stack.outside
        router = self.router_with_gateway()
        subnet = project.subnet(router=router)
        one, two = Guest(project, subnet, 'hv-0'), Guest(project, subnet, 'hv-1')
        link = admin.create('subnet', network_id=self.stack.public['id'], ip_version=6, cidr='2001:db8:ff::/64',
                            enable_dhcp=False)
        self.addCleanup(self._remove_link, link)
        outside.run('sh', '-ec', 'ip address add 2001:db8:ff::1/64 dev eth0 nodad; '
                                 'ip route add 2001:db8:100::/48 dev eth0')
        pool = admin.create('subnetpool', name='six', shared=True, prefixes=['2001:db8:100::/48'], default_prefixlen=64)
        six = project.subnet6(subnet, subnetpool_id=pool['id'])
        project.attach(router, subnet_id=six['id'])
        address = ip_of(project.show('port', two.port), 6)
        one.await_answer(address)  # by the default group's rule for its members
        self.assertFalse(outside.pings(address))
        rule = project.allow({'id': two.port['security_groups'][0]}, ethertype='IPv6', protocol='ipv6-icmp',
                             remote_ip_prefix='2001:db8:ff::9/64')
        outside.await_answer(address)
        project.update('port', one.port, allowed_address_pairs=[{'ip_address': '2001:db8:5::/64'}])
        project.update('router', router, routes=[{'destination': '2001:db8:5::/64', 'nexthop': address}])
        self.assert_in_step()
        project.delete('security_group_rule', rule)
        outside.await_silence(address)

        project.update('router', router, routes=[])
        project.detach(router, subnet_id=six['id'])
        one.await_silence(address)
        project.delete('subnet', six)
        self.assert_in_step()
        one.await_answer(two.ip)

    def _remove_link(self, link):
        """Neutron has given each router's gateway an address from it."""
        admin = self.stack.admin
        for port in admin.call('GET', 'ports?fixed_ips=subnet_id=' + link['id']):
            admin.update('port', port, fixed_ips=[ip for ip in port['fixed_ips'] if ip['subnet_id'] != link['id']])
        admin.delete('subnet', link)

    def test_a_floating_ip_from_a_further_range(self):
        further = self.stack.admin.create('subnet', network_id=self.stack.public['id'], ip_version=4,
                                          cidr='198.51.100.0/24')
        self.addCleanup(self.stack.admin.delete, 'subnet', further)
        self.stack.outside.run('ip', 'address', 'add', '198.51.100.1/24', 'dev', 'eth0')
        guest = Guest(self.project, self.project.subnet(router=self.router_with_gateway()), 'hv-0')
        self.project.allow({'id': guest.port['security_groups'][0]})
        floating = self.floating_ip(guest.port, subnet_id=further['id'])
        self.addCleanup(self.project.delete, 'floatingip', floating)
        self.stack.outside.await_answer(floating['floating_ip_address'])
