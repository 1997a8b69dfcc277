"""An instance on a VLAN, which a physical machine calls at its own address."""
from tests.cloud import rack
from tests.cloud.pings import Pings
from tests.nova.stack import Instance, NovaTest


class ProviderTest(NovaTest):
    def test_an_instance_boots_on_a_vlan_and_migrates(self):
        rack.lay(self.tern)
        project, group = self.project, self.group_for_logins()
        project.allow(group, protocol='icmp')
        subnet = project.create('subnet', network_id=rack.network(project, 120)['id'], ip_version=4,
                                cidr='198.51.100.0/24')
        machine = rack.machine(120, '198.51.100.1/24')
        self.addCleanup(machine.destroy)
        port = project.port(subnet, security_groups=[group['id']])
        instance = Instance(self.stack, project, 'physical', port, 'hv-1', caller=machine)
        self.addCleanup(instance.call, 'DELETE')
        instance.floating = instance.ip
        instance.await_status('ACTIVE')
        instance.await_login()
        self.assertIn(instance.id, instance.run('wget -qO- http://192.0.2.254/openstack/latest/meta_data.json').stdout)
        self.assertIn(instance.ip, instance.run('nslookup -type=a physical.openstackgate.local').stdout)

        rack.connect(self.tern, 'hv-0')
        with instance.session('cat') as session, Pings(machine, instance.ip) as pings:
            print('before', file=session.stdin)
            self.assertEqual('before\n', session.stdout.readline())
            self.assertEqual('hv-0', instance.act('os-migrateLive', {'host': 'hv-0', 'block_migration': 'auto'}))
            self.assertEqual('after', session.communicate('after', timeout=60)[0])
        print(f'[{pings}]', end=' ', flush=True)
        self.assertLess(pings.longest_gap, 1)
        self.assert_in_step()
