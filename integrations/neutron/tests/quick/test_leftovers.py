"""What Neutron has taken away, or given to another project, does not stay in Tern."""
from tests.cloud import rack
from tests.cloud.api import Project, Rejected
from tests.cloud.machines import Guest
from tests.cloud.processes import until
from tests.cloud.stack import CloudTest, await_delivery


class LeftoverTest(CloudTest):
    def setUp(self):
        super().setUp()
        rack.lay(self.tern)

    def vlan_of(self, network):
        return self.tern.call('GET', f"external-networks/{network['id']}").get('vlan')

    def test_a_network_that_was_external_keeps_no_public_prefix(self):
        network = self.project.create('network', **{'router:external': True})
        self.project.subnet6({'network_id': network['id']}, cidr='2001:db8:100:77::/64')
        with self.assertRaisesRegex(Rejected, '^400 .*shared subnet pool'):
            self.project.update('network', network, **{'router:external': False})
        self.project.delete('network', network)

    def test_a_prefix_stays_when_its_pool_is_shared_with_fewer(self):
        project = self.project
        pool = project.create('subnetpool', name='few', prefixes=['2001:db8:100:f0::/60'], default_prefixlen=64)
        grant = project.create('rbac_policy', object_type='subnetpool', object_id=pool['id'],
                               action='access_as_shared', target_tenant='*')
        four = project.subnet()
        six = project.subnet6(four, subnetpool_id=pool['id'])
        project.create('rbac_policy', object_type='subnetpool', object_id=pool['id'],
                       action='access_as_shared', target_tenant=project.id)
        project.delete('rbac_policy', grant)
        project.update('network', {'id': four['network_id']}, admin_state_up=False)
        self.assert_in_step()
        self.assertEqual(six['cidr'], self.tern.get(project, 'subnets', four)['cidr6'])
        project.delete('network', {'id': four['network_id']})

    def test_two_projects_trade_their_vlans_while_tern_is_away(self):
        red, blue = self.project, Project()
        networks = {project: rack.network(project, vlan) for project, vlan in ((red, 121), (blue, 122))}
        for project, network in networks.items():
            subnet = project.create('subnet', network_id=network['id'], ip_version=4, cidr='10.0.0.0/24')
        await_delivery()
        with self.stack.driver_locked_out():
            for project, vlan in (red, 123), (blue, 121), (red, 122):
                project.update('network', networks[project], **{'provider:segmentation_id': vlan})
        self.assert_in_step()
        self.assertEqual([122, 121], list(map(self.vlan_of, networks.values())))
        machine = rack.machine(121, '10.0.0.1/24')
        self.addCleanup(machine.destroy)
        guest = Guest(blue, subnet, 'hv-1')
        self.addCleanup(guest.destroy)
        guest.await_answer('10.0.0.1')

    def test_a_network_whose_deletion_is_refused_gives_up_its_vlan(self):
        network = rack.network(self.project, 124, **{'router:external': True})
        self.project.create('subnet', network_id=network['id'], ip_version=4, cidr='10.0.0.0/24')
        await_delivery()
        self.tern.call('POST', 'changes', {'ops': [
            {'op': 'put', 'kind': 'tenant', 'name': 'by-hand'},
            {'op': 'put', 'kind': 'router', 'tenant': 'by-hand', 'name': 'r', 'external_network': network['id']}]})
        try:
            self.project.delete('network', network)
            until(lambda: not self.vlan_of(network), 'the VLAN is free')
        finally:
            self.tern.call('DELETE', 'tenants/by-hand?cascade=true')
        self.assert_in_step()

    def test_a_disabled_vlan_network_leaves_its_router(self):
        subnet, router = rack.subnet(self), self.project.create('router')
        self.project.attach(router, subnet_id=subnet['id'])
        for up in False, True:
            self.project.update('network', {'id': subnet['network_id']}, admin_state_up=up)
            self.assert_in_step()
            self.assertEqual(router['id'] if up else None, self.tern.get(self.project, 'subnets', subnet).get('router'))

    def test_a_router_leaves_with_its_last_interface_though_no_subnet_names_it(self):
        router = self.router_with_gateway()
        four = self.project.subnet(router=router)
        six = self.project.subnet6(four, cidr='fd00::/64')
        self.project.attach(router, subnet_id=six['id'])
        for subnet in four, six:
            await_delivery()
            self.assertIn(router['id'], self.tern.items(self.project, 'routers'))
            self.project.detach(router, subnet_id=subnet['id'])
        self.assert_in_step()

    def test_so_does_a_group_with_its_last_port(self):
        group, subnet = self.project.group(), rack.subnet(self)
        port = self.project.port(subnet, security_groups=[group['id']], **{'binding:vnic_type': 'direct'})
        self.project.allow(group, protocol='icmp')
        await_delivery()
        self.assertIn(group['id'], self.tern.items(self.project, 'security-groups'))
        self.project.delete('port', port)
        self.assert_in_step()

    def test_and_an_external_networks_subnet_with_its_last_guest(self):
        subnet = self.project.create('subnet', ip_version=4, cidr='10.0.0.0/24', network_id=rack.network(
            self.project, 125, **{'router:external': True})['id'])
        port = self.project.port(subnet)
        await_delivery()
        self.assertIn(subnet['id'], self.tern.items(self.project, 'subnets'))
        self.project.update('port', port, device_owner='network:dhcp')
        self.assert_in_step()
        self.project.delete('network', {'id': subnet['network_id']})
