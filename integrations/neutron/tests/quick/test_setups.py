"""Neutron starts with the set-ups that are known to work, and with no other."""
import importlib.metadata
import re
import sys
import unittest

from tests.cloud import hypervisors
from tests.cloud.api import PORT, Project, Rejected
from tests.cloud.machines import Guest
from tests.cloud.processes import DRIVER, FOLDER
from tests.cloud.stack import CloudTest, NeutronServer

MANUAL = (DRIVER / '../../docs/openstack.md').read_text()
LATER_RELEASE = '''
import importlib.metadata
version = importlib.metadata.version
importlib.metadata.version = lambda name: '99.0.0' if name == 'neutron' else version(name)
'''
UNKNOWN_EXTENSION = '''
from networking_tern.plugin import compatibility
compatibility.EXTENSIONS.remove('subnet-service-types')
'''
FIND_BRIDGE = '''
import sys, os_vif
from oslo_config import cfg
cfg.CONF(['--config-file', sys.argv[1]])
os_vif.initialize()
print(os_vif._EXT_MANAGER['ovs'].obj.ovsdb.ovsdb.br_exists('br-int').execute(check_error=True))
'''


class SetupTest(CloudTest):
    def start(self, sabotage='', **options):
        server = NeutronServer(self.tern, PORT + 1)
        server.configure(**options)
        server.start(sabotage)
        self.addCleanup(server.kill)
        return Project(self.project.id, self.project.token, server.port)

    def test_it_names_each_plugin_and_extension_driver_that_it_does_not_know(self):
        with self.assertRaisesRegex(AssertionError, 'does not know the service plugin segments, '
                                                    'the extension driver uplink_status_propagation,'):
            self.start(service_plugins='tern-router,segments',
                       extension_drivers='port_security,uplink_status_propagation')

    def test_it_names_a_release_that_it_does_not_know(self):
        self.assertRaisesRegex(AssertionError, 'does not know Neutron 99', self.start, LATER_RELEASE)

    @unittest.skipIf(int(importlib.metadata.version('neutron').partition('.')[0]) < 29,
                     'Neutron has no private VLANs yet')
    def test_no_network_becomes_a_private_vlan(self):
        project = self.start(service_plugins='tern-router,pvlan')
        network = project.create('network', pvlan=False)
        self.assertRaisesRegex(Rejected, 'private VLANs', project.create, 'network', pvlan=True)
        self.assertRaisesRegex(Rejected, 'private VLANs', project.update, 'network', network, pvlan=True)
        self.assertFalse(project.show('network', network)['pvlan'])

    def test_guests_boot_beside_all_that_the_manual_lists(self):
        plugins, drivers = (re.findall('`(.+?)`', re.search(rf'\| {what} \|(.*)', MANUAL)[1])
                            for what in ('Service plugins', 'Extension drivers'))
        # The later drivers of names extend `dns`, and take its place.
        project = self.start(
            service_plugins=','.join(plugins).replace('tern-router', 'networking_tern.plugin.l3.TernRouters'),
            extension_drivers=','.join(name for name in drivers if name not in ('dns', 'dns_domain_ports')))
        router = self.router_with_gateway(project)
        subnet = project.subnet(router=router)
        one, two = Guest(project, subnet, 'hv-0'), Guest(project, subnet, 'hv-1')
        one.await_answer(two.ip)
        for path, body in {
            'local_ips': {'local_ip': {'local_port_id': one.port['id']}},
            'metering/metering-labels': {'metering_label': {'name': 'all'}},
            'log/logs': {'log': {'resource_type': 'security_group'}},
        }.items():
            with self.subTest(path):
                self.assertRaisesRegex(Rejected, '^400 ', project.call, 'POST', path, body)
        self.assertNotIn('l3_agent_scheduler', [each['alias'] for each in project.call('GET', 'extensions')],
                         "a plugin has loaded Neutron's own routers")

    def test_an_extension_that_it_does_not_know_is_not_offered(self):
        project = self.start(UNKNOWN_EXTENSION)
        with self.assertRaisesRegex(Rejected, '^400 .*Unrecognized attribute.*service_types'):
            project.subnet(service_types=['compute:nova'])

    def test_novas_settings_in_the_manual_lead_its_plugging_library_to_the_bridge(self):
        settings = FOLDER / 'nova.conf'
        settings.write_text(''.join(re.findall(r'```ini\n(.*?)```', MANUAL.partition('**2.')[0], re.DOTALL)))
        at_debians_path = 'mount -t tmpfs run /run; ln -s "$OVS_RUNDIR" /run/openvswitch; exec "$@"'
        found = hypervisors.on('hv-0', 'unshare', '--mount', 'sh', '-ec', at_debians_path, '-',
                               sys.executable, '-c', FIND_BRIDGE, settings)
        self.assertEqual('True\n', found.stdout)
