"""What OVN leaves in Neutron's database, or needs from it. tests.ovn has the real thing."""
from tests.cloud import database
from tests.cloud.api import ip_of
from tests.cloud.processes import NEUTRON, until
from tests.cloud.stack import CloudTest


class AfterOvnTest(CloudTest):
    def test_a_virtual_ip_loses_the_host_that_ovn_gave_it(self):
        subnet = self.project.subnet()
        virtual = self.project.port(subnet)
        self.project.port(subnet, 'hv-0', allowed_address_pairs=[{'ip_address': ip_of(virtual)}])
        self.neutron.kill()
        database.sql("UPDATE ml2_port_bindings SET host = 'hv-0' WHERE port_id = %s", virtual['id'])
        self.neutron.start()
        until(lambda: not self.project.show('port', virtual)['binding:host_id'], 'the host is cleared')
        self.assert_in_step()
        self.assertNotIn('switch', self.tern.get(self.project, 'ports', virtual))

    def test_the_check_names_ipv6_that_would_end(self):
        project = self.project
        outside = project.create('network', **{'router:external': True, 'provider:network_type': 'flat',
                                               'provider:physical_network': 'second'})
        self.addCleanup(project.delete, 'network', outside)
        four = project.create('subnet', network_id=outside['id'], ip_version=4, cidr='192.0.2.0/25', enable_dhcp=False)
        project.subnet6(four, cidr='2001:db8:fe::/64')
        router = project.create('router', external_gateway_info={'network_id': outside['id']})
        self.addCleanup(project.update, 'router', router, external_gateway_info={})
        routed, apart = (project.subnet6(project.subnet(f'10.0.{n}.0/24', router), cidr=f'2001:db8:20{n}::/64')
                         for n in (1, 2))
        project.attach(router, subnet_id=routed['id'])
        found = self.neutron.command('check').stdout
        self.assertRegex(found, f"subnet {routed['id']}: .*pools6")
        self.assertRegex(found, f"subnet {apart['id']}: .*to one router")

    def test_the_way_back_waits_for_a_port_that_changed_under_tern(self):
        port = self.project.port(self.project.subnet())

        def ovn_learns():
            database.sql("REPLACE INTO ovn_revision_numbers (standard_attr_id, resource_uuid, resource_type, "
                         "revision_number, created_at) SELECT s.id, p.id, 'ports', s.revision_number, NOW() "
                         "FROM ports p JOIN standardattributes s ON s.id = p.standard_attr_id WHERE p.id = %s",
                         port['id'])

        self.addCleanup(database.sql, 'DELETE FROM ovn_revision_numbers')
        ovn_learns()
        self.project.update('port', port, admin_state_up=False)
        done = self.neutron.command('ovn-diff')
        self.assertEqual(1, done.returncode)
        self.assertIn(f"ports {port['id']}: OVN has an older state\n", done.stdout)
        ovn_learns()
        self.assertNotIn(port['id'], self.neutron.command('ovn-diff').stdout)

    def test_the_way_back_waits_too_for_what_ovn_ignores(self):
        project = self.project
        port = project.port(project.subnet())
        self.addCleanup(project.delete, 'port', port)
        project.update('network', {'id': port['network_id']}, admin_state_up=False)
        rule = project.allow(project.group(), remote_address_group_id=project.create('address_group')['id'])
        self.addCleanup(project.delete, 'security_group_rule', rule)
        found = self.neutron.command('ovn-diff').stdout
        self.assertIn(f"port {port['id']}: OVN ignores", found)
        if NEUTRON == 21:
            self.assertIn(f"rule {rule['id']}: OVN would allow every address", found)
