"""What Neutron says of a way out is true of the gateway's uplink."""
import time

from tests.cloud import rack
from tests.cloud.machines import Guest, Machine
from tests.cloud.processes import until
from tests.cloud.stack import CloudTest, await_delivery


class UplinkTest(CloudTest):
    def way_out(self, physical_network, **provider):
        """An external network with no uplink yet, and a guest with a floating IP on it."""
        project = self.project
        self.network = project.create('network', **{
            'router:external': True, 'provider:physical_network': physical_network,
            **{f'provider:{name}': value for name, value in provider.items()}})
        self.addCleanup(project.delete, 'network', self.network)
        project.create('subnet', network_id=self.network['id'], ip_version=4, cidr='192.0.2.0/25', enable_dhcp=False)
        router = project.create('router', external_gateway_info={'network_id': self.network['id']})
        self.addCleanup(project.update, 'router', router, external_gateway_info={})
        self.guest = Guest(project, project.subnet(router=router), 'hv-0')
        self.floating = project.create('floatingip', floating_network_id=self.network['id'],
                                       port_id=self.guest.port['id'])
        self.addCleanup(project.delete, 'floatingip', self.floating)
        self.label = 'uplink/' + self.network['id']
        await_delivery()

    def wire(self):
        wire = Machine('hv-2')
        wire.plug(self.label)
        wire.run('ip', 'address', 'add', '192.0.2.1/25', 'dev', 'eth0')
        return wire

    def statuses(self):
        await_delivery()
        show = self.project.show
        return [show('network', self.network)['status'], show('floatingip', self.floating)['status']]

    def test_a_floating_ip_is_active_only_while_a_gateway_has_an_uplink(self):
        self.way_out('second', network_type='flat')
        self.assertEqual(['ACTIVE', 'DOWN'], self.statuses())
        wire = self.wire()
        self.project.await_status('floatingip', self.floating, 'ACTIVE')
        self.guest.await_answer('192.0.2.1')
        wire.destroy()
        self.project.await_status('floatingip', self.floating, 'DOWN')

    def test_a_vlan_is_served_only_by_an_uplink_that_tags(self):
        self.way_out('public', network_type='vlan', segmentation_id=88)
        wire = self.wire()
        self.addCleanup(wire.destroy)
        end = time.monotonic() + 5  # A gateway announces its addresses every 2 s.
        while time.monotonic() < end:
            self.assertFalse(self.guest.pings('192.0.2.1'))
        until(lambda: 'on hv-2 would send the frames of VLAN 88 untagged' in self.neutron.command('diff').stdout,
              'the reason is given')
        self.assertEqual('0\n', wire.run('cat', '/sys/class/net/eth0/statistics/rx_packets').stdout)
        self.assertEqual(['ERROR', 'DOWN'], self.statuses())

        rack.say_tagged('hv-2', self.label, 'true')
        self.guest.await_answer('192.0.2.1')
        until(lambda: self.statuses() == ['ACTIVE', 'ACTIVE'], 'both work')
        rack.say_tagged('hv-2', self.label, 'false')
        self.guest.await_silence('192.0.2.1')
        until(lambda: self.statuses() == ['ERROR', 'DOWN'], 'neither works')
