"""An instance's life, with Nova set up as the manual says."""
from tests.cloud.api import ip_of
from tests.cloud.pings import Pings
from tests.cloud.processes import until
from tests.nova.stack import NovaTest


class LifecycleTest(NovaTest):
    def setUp(self):
        super().setUp()
        self.group = self.group_for_logins()
        self.instance = self.boot('life', self.project.subnet(router=self.router_with_gateway()), 'hv-0', self.group)
        self.assert_serves('hv-0')

    def assert_serves(self, host):
        self.assertEqual(host, self.instance.await_status('ACTIVE'))
        self.instance.await_login()
        self.project.await_status('port', self.instance.port, 'ACTIVE')
        self.assertEqual(host, self.tern.get(self.project, 'ports', self.instance.port)['switch'])

    def test_metadata_names_rules_and_a_second_interface(self):
        instance, project, outside = self.instance, self.project, self.stack.outside
        self.assertIn(instance.id, instance.run('wget -qO- http://192.0.2.254/openstack/latest/meta_data.json').stdout)
        self.assertIn(instance.ip, instance.run('nslookup -type=a life.openstackgate.local').stdout)

        self.assertFalse(outside.pings(instance.floating))
        rule = project.allow(self.group, protocol='icmp')
        outside.await_answer(instance.floating)
        project.delete('security_group_rule', rule)
        outside.await_silence(instance.floating)

        second = project.port(project.subnet('10.0.1.0/24'))
        instance.call('POST', '/os-interface', interfaceAttachment={'port_id': second['id']})
        project.await_status('port', second, 'ACTIVE')
        lease = 'ip link set eth1 up && udhcpc -fnq -T 1 -i eth1 -s /bin/true'
        until(lambda: ip_of(second) in instance.run(lease, check=False).stderr, 'the second interface has its lease')
        instance.call('DELETE', f"/os-interface/{second['id']}")
        until(lambda: 'switch' not in self.tern.get(project, 'ports', second), 'the second port is unbound')
        self.assert_in_step()

    def test_live_migration_keeps_a_session(self):
        self.project.allow(self.group, protocol='icmp')
        self.stack.outside.await_answer(self.instance.floating)
        with self.instance.session('cat') as session, Pings(self.stack.outside, self.instance.floating) as pings:
            for host in 'hv-1', 'hv-0':
                print('before', file=session.stdin)
                self.assertEqual('before\n', session.stdout.readline())
                self.instance.act('os-migrateLive', {'host': host, 'block_migration': 'auto'})
                self.assert_serves(host)
            self.assertEqual('after', session.communicate('after', timeout=60)[0])
        print(f'[{pings}]', end=' ', flush=True)
        self.assertLess(pings.longest_gap, 2)

    def test_cold_migration_reverted_and_confirmed(self):
        for ending, host in ('revertResize', 'hv-0'), ('confirmResize', 'hv-1'):
            self.assertEqual('hv-1', self.instance.act('migrate', None, 'VERIFY_RESIZE'))
            self.instance.await_login()
            self.instance.act(ending, None)
            self.assert_serves(host)

    def test_each_way_to_stop_and_start(self):
        instance = self.instance
        for action, arguments in ('reboot', {'type': 'HARD'}), ('rebuild', {'imageRef': self.stack.image}):
            instance.act(action, arguments)
            self.assert_serves('hv-0')
        for stop, status, start in (('suspend', 'SUSPENDED', 'resume'), ('os-stop', 'SHUTOFF', 'os-start'),
                                    ('shelve', 'SHELVED_OFFLOADED', 'unshelve')):
            instance.act(stop, None, status)
            self.project.await_status('port', instance.port, 'DOWN')
            self.assert_serves(instance.act(start, None))
