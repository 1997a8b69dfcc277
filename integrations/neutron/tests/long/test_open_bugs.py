"""Each test has the name of its file in journal/bugs."""
import functools
import unittest

from oslo_config import cfg

from networking_tern import config
from tests.cloud.api import Project
from tests.cloud.machines import Guest
from tests.cloud.processes import until
from tests.cloud.races import RaceCase, statuses_of


class OpenBugTest(RaceCase):
    def setUp(self):
        super().setUp()
        self.stack.driver_client()
        cfg.CONF.set_override('user_space_switches', [], 'tern')
        self.addCleanup(cfg.CONF.clear_override, 'user_space_switches', 'tern')

    @unittest.expectedFailure
    def test_first_plug_switches_datapath(self):
        self.assertEqual('netdev', config.datapath_type('hv-0'))

    @unittest.expectedFailure
    def test_reported_ipv6_name_does_not_resolve(self):
        guest = Guest(self.project, self.project.subnet6(self.project.subnet(), cidr='fd00::/64'), 'hv-0')
        ipv4, ipv6 = sorted(guest.port['dns_assignment'], key=lambda each: each['ip_address'])

        def resolves(each):
            asked = guest.run('timeout', 5, 'busybox', 'nslookup', each['fqdn'], '192.0.2.254', check=False)
            return each['ip_address'] in asked.stdout

        until(lambda: resolves(ipv4), 'the first name resolves')
        self.assertTrue(resolves(ipv6))

    @unittest.expectedFailure
    def test_racing_ports_overfill_a_virtual_ip(self):
        subnet, pairs = self.project.subnet(), {'allowed_address_pairs': [{'ip_address': '10.0.0.1'}]}
        for _ in range(15):
            self.project.port(subnet, **pairs)
        ports = [self.project.port(subnet) for _ in range(2)]
        self.addCleanup(self.project.delete, 'port', ports[0])
        servers = self.project, Project(self.project.id, self.project.token, self.second.port)
        requests = [functools.partial(api.update, 'port', port, **pairs) for api, port in zip(servers, ports)]
        self.assertEqual([200, 400], sorted(statuses_of(requests)))

    @unittest.expectedFailure
    def test_no_gateway_turns_dhcp_off(self):
        """Nova asks for this port, and has guests use DHCP only if it finds one or a gateway."""
        port = self.project.port(self.project.subnet(gateway_ip=None), 'hv-0')
        self.assertTrue(self.project.call('GET', f"ports?network_id={port['network_id']}&device_owner=network:dhcp"))
