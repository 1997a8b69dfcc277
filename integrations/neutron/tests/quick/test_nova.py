"""Bindings, and the events that Nova waits for."""
from tests.cloud import database
from tests.cloud.api import ip_of
from tests.cloud.machines import Machine
from tests.cloud.migration import Migration
from tests.cloud.processes import until
from tests.cloud.stack import CloudTest, await_delivery


class NovaTest(CloudTest):
    def test_a_guest_is_rebuilt_without_its_port_ever_reading_as_down(self):
        guest = self.announced_guest()
        revision = self.project.show('port', guest.port)['revision_number']
        with self.nova_waiting_for(guest.port), self.stack.driver_locked_out():
            self.replug(guest)
        self.assertEqual(revision, self.project.show('port', guest.port)['revision_number'])

    def test_a_guest_boots_on_another_host_after_two_have_failed(self):
        port = self.project.port(self.project.subnet(), 'no-such-host')
        self.assertEqual('binding_failed', port['binding:vif_type'])
        for host in 'hv-0', 'hv-1':
            self.assertEqual('ovs', self.project.update('port', port, **{'binding:host_id': host})['binding:vif_type'])
        await_delivery()
        self.assertEqual('DOWN', self.project.show('port', port)['status'])
        with self.nova_waiting_for(port):
            Machine('hv-1').plug(port['id'], port['mac_address'])
        self.assertEqual('hv-1', self.tern.get(self.project, 'ports', port)['switch'])

    def test_a_binding_names_the_datapath_and_leaves_the_bridge_to_nova(self):
        details = self.project.port(self.project.subnet(), 'hv-0')['binding:vif_details']
        self.assertEqual(('netdev', None), (details.get('datapath_type'), details.get('bridge_name')))

    def test_a_switchs_first_binding_names_its_datapath_while_tern_is_away(self):
        subnet = self.project.subnet()
        database.sql('DELETE FROM tern_datapaths')
        until(lambda: database.sql("SELECT 1 FROM tern_datapaths WHERE switch = 'hv-2'"), 'it is learned unasked')
        with self.stack.driver_locked_out():
            self.assertEqual('netdev', self.project.port(subnet, 'hv-2')['binding:vif_details']['datapath_type'])

    def test_a_subnet_with_no_gateway_shows_its_dhcp_server_for_as_long_as_it_has_one(self):
        subnet = self.project.subnet(gateway_ip=None)
        network = {'id': subnet['network_id']}

        def servers():
            return list(map(ip_of, self.project.call(
                'GET', f"ports?network_id={network['id']}&device_owner=network:dhcp")))

        def boot(ip):
            self.project.delete('port', self.project.port(subnet, 'hv-0', fixed_ips=[{'ip_address': ip}]))

        sharing = self.project.create('rbac_policy', object_type='network', object_id=network['id'],
                                      action='access_as_shared', target_tenant='*')
        boot('10.0.0.1')
        boot('10.0.0.2')
        self.assertEqual(['10.0.0.254'], servers())
        await_delivery()
        self.assertEqual('10.0.0.254', self.tern.get(self.project, 'subnets', subnet)['gateway_ip'])
        self.project.delete('rbac_policy', sharing)
        self.project.update('subnet', subnet, enable_dhcp=False)
        self.assertEqual([], servers())
        self.project.update('subnet', subnet, enable_dhcp=True)
        boot('10.0.0.1')
        self.project.delete('subnet', subnet)
        self.assertEqual([], servers())

    def test_a_refusal_that_passes_ends_no_boot(self):
        subnet = self.project.subnet()
        with self.quota(ports=0):
            port = self.project.port(subnet, 'hv-0')
            self.project.await_status('port', port, 'ERROR')
        with self.nova_waiting_for(port):
            Machine('hv-0').plug(port['id'], port['mac_address'])
        self.assertFalse(self.stack.nova.failed[port['id']])

    def test_a_migration_is_abandoned_and_the_next_ends_after_the_source_is_down(self):
        guest = self.announced_guest()
        migration = Migration(self.tern, self.project, guest, 'hv-1')

        def placement():
            await_delivery()
            held = self.tern.get(self.project, 'ports', guest.port)
            return held.get('switch'), held.get('migrating_to')

        migration.prepare()
        self.assertEqual(('hv-0', 'hv-1'), placement())
        migration.abandon()
        self.assertEqual(('hv-0', None), placement())

        migration.prepare()
        migration.move()
        self.project.await_status('port', guest.port, 'DOWN')
        with self.nova_waiting_for(guest.port):
            migration.finish()
        self.assertEqual(('hv-1', None), placement())
        self.project.await_status('port', guest.port, 'ACTIVE')

        self.project.call('DELETE', f"ports/{guest.port['id']}/bindings/hv-1")
        self.assertEqual((None, None), placement())
        self.project.await_status('port', guest.port, 'DOWN')
