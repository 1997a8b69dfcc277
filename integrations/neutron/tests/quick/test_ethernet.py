"""Ports without port security, broadcast, and addresses that guests announce."""
import unittest
from unittest import mock

from networking_tern.client import Refused
from networking_tern.db import marks, snapshot
from networking_tern.sync import delivery
from tests.cloud.api import Project, ip_of
from tests.cloud.machines import Guest
from tests.cloud.processes import until
from tests.cloud.stack import CloudTest, await_delivery, with_room

SPARE = '10.0.0.200'


class EthernetTest(CloudTest):
    def setUp(self):
        super().setUp()
        router = self.project.create('router')
        self.subnet = self.project.subnet(router=router, allocation_pools=[{'start': '10.0.0.2', 'end': '10.0.0.99'}])
        self.routed = Guest(self.project, self.project.subnet('10.0.1.0/24', router), 'hv-1')

    def test_a_port_of_a_network_without_port_security_uses_any_address(self):
        self.project.update('network', {'id': self.subnet['network_id']}, port_security_enabled=False)
        guest = Guest(self.project, self.subnet, 'hv-0')
        guest.run('ip', 'address', 'add', SPARE, 'dev', 'eth0')
        self.routed.await_answer(SPARE)
        self.assert_in_step()

        self.project.update('port', guest.port, port_security_enabled=True, security_groups=[self.open_group()])
        self.routed.await_silence(SPARE)
        self.routed.await_answer(guest.ip)
        self.assertNotIn('anti_spoofing', self.tern.get(self.project, 'ports', guest.port))

    def test_an_unreserved_address_in_a_range_moves_when_it_is_announced(self):
        fields = {'security_groups': [self.open_group()], 'allowed_address_pairs': [{'ip_address': '10.0.0.192/26'}]}
        for host in 'hv-0', 'hv-1':
            guest = Guest(self.project, self.subnet, host, **fields)
            guest.run('ip', 'address', 'add', SPARE, 'dev', 'eth0')
            self.routed.await_answer(SPARE)
            guest.run('ip', 'address', 'delete', SPARE + '/32', 'dev', 'eth0')
            self.routed.await_silence(SPARE)

    @unittest.expectedFailure  # journal/bugs/range-claims-another-projects-virtual-ip.md
    def test_a_range_cannot_claim_another_projects_virtual_ip(self):
        Project().port(self.subnet, fixed_ips=[{'ip_address': SPARE}])
        guest = Guest(self.project, self.subnet, 'hv-0', security_groups=[self.open_group()],
                      allowed_address_pairs=[{'ip_address': '10.0.0.192/26'}])
        guest.run('ip', 'address', 'add', SPARE, 'dev', 'eth0')
        self.routed.await_answer(guest.ip)
        self.assertFalse(any(self.routed.pings(SPARE) for _ in range(15)))

    def test_more_than_sixteen_ports_list_one_address_of_each_family(self):
        six = self.project.subnet6(subnet := self.project.subnet('10.0.2.0/24'), cidr='fd00::/64')
        pairs = [{'ip_address': '10.0.2.200'}, {'ip_address': 'fd00::200'}]
        ports = [self.project.port(subnet, allowed_address_pairs=pairs) for _ in range(17)]
        await_delivery()
        self.assertTrue(self.tern.get(self.project, 'networks', {'id': six['network_id']})['broadcast'])
        held = self.tern.get(self.project, 'ports', ports[-1])
        self.assertEqual((ip_of(ports[-1]), [{'ip': '10.0.2.200'}, {'ip': 'fd00::200'}]),
                         (held['ip'], held['allowed_address_pairs']))
        self.assertEqual(0, self.neutron.command('diff').returncode)

    def open_group(self):
        group = self.project.group()
        self.project.allow(group)
        return group['id']


class WithoutBroadcastTest(CloudTest):
    """What works without broadcast goes on working wherever Tern cannot give it."""

    def test_a_network_works_below_feature_level_9_and_gets_broadcast_after_it(self):
        driver = self.stack.driver_client()

        def at_level_8(ops):
            for index, op in enumerate(ops):
                if 'broadcast' in op:
                    raise Refused(409, {'op': index, 'field': 'broadcast'})
            return driver.change(ops)

        with self.stack.driver_locked_out():
            subnet = self.project.subnet(allocation_pools=[{'start': '10.0.0.2', 'end': '10.0.0.99'}])
            self.project.port(subnet, fixed_ips=[{'ip_address': SPARE}])
            port = self.project.port(subnet, 'hv-0', allowed_address_pairs=[{'ip_address': '10.0.0.192/26'}])
            with_room(lambda: delivery.deliver(mock.Mock(wraps=driver, change=at_level_8), self.project.id))
            self.assert_bound(port, 'hv-0')
            self.assertIn({'ip': SPARE}, self.tern.get(self.project, 'ports', port)['allowed_address_pairs'])
            self.assertFalse(self.broadcasts(subnet))
        await_delivery()
        self.neutron.command('repair')
        until(lambda: self.broadcasts(subnet), 'it has broadcast')

    def test_a_network_that_outgrows_its_floods_loses_them_until_it_shrinks(self):
        subnet, other = self.roomy_subnet(), self.project.subnet('10.1.0.0/24')
        empty = self.fill(subnet)
        first = self.project.port(subnet, 'hv-2')
        await_delivery()
        self.assert_bound(first, 'hv-2')
        self.assertEqual((False, True), (self.broadcasts(subnet), self.broadcasts(other)))

        # This is how an upgrade finds it.
        self.neutron.command('repair')
        self.project.update('network', {'id': subnet['network_id']}, mtu=1300)
        second = self.project.port(subnet, 'hv-2')
        await_delivery()
        self.assert_bound(second, 'hv-2')
        self.assertEqual(1300, self.network(subnet)['mtu'])
        self.assertEqual((False, True), (self.broadcasts(subnet), self.broadcasts(other)))
        self.project.await_status('network', {'id': subnet['network_id']}, 'ACTIVE')

        empty()
        self.neutron.command('repair')
        until(lambda: self.broadcasts(subnet), 'it has broadcast')

    def test_a_network_keeps_the_floods_that_a_port_needs(self):
        subnet = self.roomy_subnet()
        self.project.subnet6(subnet, cidr='fd00::/64')
        self.project.port(subnet, allowed_address_pairs=[{'ip_address': 'fd00::200'}])
        empty = self.fill(subnet)
        port = self.project.port(subnet, 'hv-2')
        await_delivery()
        self.assertTrue(self.broadcasts(subnet))
        self.stack.driver_client()
        with snapshot.transaction() as db:
            refusal, = marks.oldest(db, marks.Stage.REFUSED, self.project.id)
        self.assertIn('at most 256 such ports on one switch', refusal.reason)
        self.project.delete('port', port)
        empty()

    def roomy_subnet(self):
        return self.project.subnet('10.0.0.0/22', allocation_pools=[{'start': '10.0.0.2', 'end': '10.0.0.99'}])

    def fill(self, subnet):
        """Gives hv-2 all the ports that a flood can reach there, and returns what deletes them."""
        await_delivery()
        ports = [{'kind': 'port', 'tenant': self.project.id, 'name': f'filler-{i}'} for i in range(256)]
        self.tern.call('POST', 'changes', {'ops': [
            {'op': 'put', **port, 'subnet': subnet['id'], 'switch': 'hv-2', 'ip': f'10.0.{2 + i // 128}.{1 + i % 128}'}
            for i, port in enumerate(ports)]})
        return lambda: self.tern.call('POST', 'changes', {'ops': [{'op': 'delete', **port} for port in ports]})

    def assert_bound(self, port, host):
        held = self.tern.get(self.project, 'ports', port)
        self.assertEqual((True, host), (held.get('enabled'), held.get('switch')))

    def network(self, subnet):
        return self.tern.get(self.project, 'networks', {'id': subnet['network_id']})

    def broadcasts(self, subnet):
        return bool(self.network(subnet).get('broadcast'))
