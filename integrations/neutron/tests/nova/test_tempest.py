"""The network scenarios of tempest and of its plugin for Neutron, unchanged, with real packets."""
import os
import pathlib
import re
import sys

from tests.cloud import keystone
from tests.cloud.processes import FOLDER, run
from tests.nova.stack import NovaTest

LIBRARIES = '/usr/lib/python3/dist-packages'

TEMPEST = 'test_network_basic_ops', 'test_security_groups_basic_ops', 'test_network_v6'
PLUGIN = ('test_basic', 'test_connectivity', 'test_dhcp', 'test_floatingip', 'test_internal_dns', 'test_ports',
          'test_port_forwardings', 'test_portsecurity', 'test_security_groups')

NOT_RUN = (
    'test_ping_global_ip_from_vm_with_fip',  # needs the internet
    # These end processes by name.
    'test_established_tcp_session_after_re_attachinging_sg', 'test_multiple_ports_portrange_remote',
    'test_overlapping_sec_grp_rules',
    # These need more of netcat than Debian's BusyBox has.
    'test_port_forwarding_to_2_servers', 'test_port_forwarding_editing_and_deleting_udp_rule',
    'test_connectivity_between_vms_using_different_sec_groups',
    '[Ss]tateless(_sg|Network|SecGroup)')  # refused as they begin

# These must fail, and on the driver's refusal with these words.
REFUSED = {
    'multi_prefix': 'a network can have only one IPv6 subnet',
    'test_dualnet': 'it has 0 fixed IPs of IPv4',
    'test_connectivity_through_2_routers': "an interface must have its subnet",
    'test_port_forwarding_to_2_fixed_ips': 'it has 2 fixed IPs',
    'test_connectivity_dvr_and_no_dvr_routers_in_same_subnet': 'an interface must have its subnet',
    'test_nested_snat_external_ip': 'an interface must have its subnet',
    'test_extra_dhcp_opts': 'extra DHCP options are not supported',
}

NO_FILTERING = '''
from networking_tern import translate
translated = translate.fields
def unfiltered(db, key):
    fields = translated(db, key)
    return {**fields, 'filtered': False} if fields and key.kind == 'port' else fields
translate.fields = unfiltered
'''


def _novas_log_of(output):
    """A boot that has failed on every host no longer says why."""
    servers = re.findall(r'Server (\S+) failed to build', output)
    return ''.join(line for log in FOLDER.glob('nova-hv-*.log') for line in log.read_text().splitlines()
                   if any(server in line for server in servers))


class TempestTest(NovaTest):
    def setUp(self):
        super().setUp()
        if (FOLDER / 'tempest.conf').exists():
            return
        outside = self.stack.outside
        run('ip', 'link', 'add', 'outside', 'up', 'type', 'veth', 'peer', 'tempest', 'netns', outside.namespace)
        outside.run('sh', '-ec', 'ip address add 198.18.0.1/30 dev tempest; ip link set tempest up; '
                                 'echo 1 >/proc/sys/net/ipv4/ip_forward')
        run('ip', 'address', 'add', '198.18.0.2/30', 'dev', 'outside')
        run('ip', 'route', 'add', self.stack.first_range['cidr'], 'via', '198.18.0.1')
        (FOLDER / 'tempest.conf').write_text(pathlib.Path(__file__).with_name('tempest.conf').read_text().format(
            folder=FOLDER, keystone=keystone.URL, password=keystone.PASSWORD, public=self.stack.public['id'],
            image=self.stack.image, flavor=self.stack.flavor,
            extensions=','.join(each['alias'] for each in self.project.call('GET', 'extensions'))))

    def scenarios(self, package, pattern):
        """Gives each test's name, its result and what it printed."""
        output = run('stestr', '--test-path', f'{LIBRARIES}/{package}/scenario', '--top-dir', LIBRARIES,
                     'run', '--concurrency', 6, '--exclude-regex', '|'.join(NOT_RUN), pattern,
                     cwd=FOLDER, check=False, timeout=3600,
                     env={**os.environ, 'TEMPEST_CONFIG_DIR': str(FOLDER), 'PYTHON': sys.executable}).stdout
        (FOLDER / f'{self.id()}.{package}.log').write_text(output)
        results = re.findall(r'^\{\d+\} ([^\n]+?) (?:\[[\d.]+s\] )?\.\.\. (ok|FAILED|SKIPPED)(.*?)(?=^\{\d+\} |^===)',
                             output, re.MULTILINE | re.DOTALL)
        for name, result, _ in sorted(results):
            print(f'\n  {result:7} {name}', end='', flush=True)
        return results

    def judge(self, package, modules, passes):
        results = self.scenarios(package, rf"\.({'|'.join(modules)})\.")
        for name, result, output in results:
            with self.subTest(name):
                reason = next((reason for part, reason in REFUSED.items() if part in name), None)
                if reason:
                    self.assertEqual('FAILED', result)
                    self.assertTrue(reason in output + _novas_log_of(output), output[:3000])
                else:
                    self.assertNotEqual('FAILED', result, output[:3000])
        self.assertGreaterEqual([result for _, result, _ in results].count('ok'), passes)

    def test_tempest(self):
        self.judge('tempest', TEMPEST, passes=14)

    def test_plugin(self):
        self.judge('neutron_tempest_plugin', PLUGIN, passes=28)

    def test_scenarios_notice_if_nothing_is_filtered(self):
        # test_port_update_new_security_group cannot notice: it takes a guest that is still booting for a shut one.
        self.neutron.kill()
        self.addCleanup(self.neutron.start)
        self.neutron.start(sabotage=NO_FILTERING)
        self.addCleanup(self.neutron.kill)
        for package, tests in {
            'tempest': ['test_cross_tenant_traffic'],
            'neutron_tempest_plugin': ['test_default_sec_grp_scenarios', 'test_ip_prefix_negative',
                                       'test_remove_sec_grp_from_active_vm', r'test_remote_group\b'],
        }.items():
            results = self.scenarios(package, '|'.join(tests))
            self.assertEqual(['FAILED'] * len(tests), [result for _, result, _ in results])
            for name, _, output in results:
                self.assertRegex(output, r'in (ping_ip_address|check_remote_connectivity)\n', f'{name} pinged')
