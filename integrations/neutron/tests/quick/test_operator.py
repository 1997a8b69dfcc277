"""What an operator sets in Tern holds, and what Neutron has revoked goes all the same."""
import uuid
from unittest import mock

from networking_tern.db import marks, snapshot
from networking_tern.db.marks import Mark, Stage
from networking_tern.model import Key
from networking_tern.sync import delivery
from networking_tern.sync.change import Change, Overtaken
from tests.cloud import database
from tests.cloud.processes import until
from tests.cloud.stack import CloudTest, await_delivery, with_room

QUARANTINE = {'locked': True, 'enabled': False}


class OperatorTest(CloudTest):
    def setUp(self):
        super().setUp()
        self.tenant = f'tenants/{self.project.id}'

    def delivered_port(self):
        port = self.project.port(self.project.subnet(), 'hv-0')
        await_delivery()
        return port, f"{self.tenant}/ports/{port['id']}"

    def assert_quarantined(self, path):
        await_delivery()
        self.assertLessEqual(QUARANTINE.items(), (self.tern.call('GET', path) or {}).items())

    def labels(self):
        return {'labels': {'neutron/cloud': database.sql('SELECT id FROM tern_cloud')[0][0]}}

    def test_a_quarantine_outlasts_another_device_owner_but_not_the_port(self):
        port, path = self.delivered_port()
        self.tern.call('PATCH', path, QUARANTINE)
        for owner in 'network:dhcp', 'compute:nova':
            self.project.update('port', port, device_owner=owner)
            self.assert_quarantined(path)
        self.project.delete('port', port)
        await_delivery()
        self.assertIsNone(self.tern.call('GET', path))

    def test_a_quarantine_is_not_overwritten_from_an_earlier_read(self):
        port, path = self.delivered_port()
        client = self.stack.driver_client()
        with self.stack.driver_locked_out():
            self.project.update('port', port, dns_name='renamed')
            slow = delivery.Pass(client, self.project.id)
            self.tern.call('PATCH', path, QUARANTINE)
            self.assertRaises(Overtaken, with_room, slow.send)
        self.assert_quarantined(path)
        self.assertEqual('renamed', self.tern.call('GET', path)['hostname'])

    def test_a_quota_outlasts_the_last_network(self):
        for quota in None, {'ports': 2}:
            network = self.project.create('network')
            await_delivery()
            self.tern.call('PATCH', self.tenant, {'quota': quota})
            self.project.delete('network', network)
            await_delivery()
            self.assertEqual(quota, (self.tern.call('GET', self.tenant) or {'quota': None})['quota'])

    def test_a_subnet_leaves_its_router_though_the_quota_allows_no_other(self):
        router = self.project.create('router')
        self.project.subnet('10.0.0.0/24', router)
        leaving = self.project.subnet('10.0.1.0/24', router)
        with self.quota(routers=1):
            self.project.detach(router, subnet_id=leaving['id'])
            await_delivery()
            self.assertNotIn('router', self.tern.get(self.project, 'subnets', leaving))
            self.project.await_status('network', {'id': leaving['network_id']}, 'ERROR')
        self.project.await_status('network', {'id': leaving['network_id']}, 'ACTIVE')
        self.assertEqual(leaving['id'], self.tern.get(self.project, 'subnets', leaving)['router'])

    def test_a_network_is_in_error_while_one_of_its_ports_has_a_refused_group(self):
        group, project = self.project.group(), self.project
        ports = [project.port(project.subnet(), security_groups=[]) for _ in range(2)]
        with self.quota(security_groups=0):
            for number, groups, status in (0, [group['id']], 'ERROR'), (1, [group['id']], 'ERROR'), (0, [], 'ACTIVE'):
                project.update('port', ports[number], security_groups=groups)
                await_delivery()
                self.assertEqual(status, project.show('network', {'id': ports[number]['network_id']})['status'])

    def test_a_group_and_a_router_go_though_neutron_deleted_them_before_the_pass(self):
        router, group = self.project.create('router'), self.project.group()
        subnet = self.project.subnet(router=router)
        port = self.project.port(subnet, security_groups=[group['id']])
        await_delivery()
        with self.stack.driver_locked_out():
            self.project.detach(router, subnet_id=subnet['id'])
            for kind, resource in ('router', router), ('port', port), ('security_group', group):
                self.project.delete(kind, resource)
        self.assert_in_step()

    def test_an_external_network_whose_gateway_tern_lacks_is_in_error(self):
        network = self.project.create('network', **{
            'router:external': True, 'provider:network_type': 'flat', 'provider:physical_network': 'unserved'})
        self.addCleanup(self.project.delete, 'network', network)
        self.project.create('subnet', network_id=network['id'], ip_version=4, cidr='198.51.100.0/24')
        self.project.await_status('network', network, 'ERROR')

    def test_a_repair_deletes_nothing_unasked_and_misses_nothing_when_asked(self):
        port, path = self.delivered_port()
        operators = 'tenants/made-by-hand'
        strays = [f'{self.tenant}/security-groups/lost', f'{operators}/networks/lost', 'external-networks/lost']
        self.tern.call('PUT', operators, {})
        self.tern.call('PUT', strays[0], self.labels())
        self.tern.call('PUT', strays[1], self.labels())
        self.tern.call('PUT', strays[2], {'cidr': '198.51.100.0/24', 'switches': ['hv-1'], **self.labels()})
        # With a patch of the tenant, the driver takes this for a change of its own, which Neutron has forgotten.
        forgotten = {'ops': [
            {'op': 'patch', 'kind': 'tenant', 'name': self.project.id, 'labels': {'neutron/fence': 'lost'}},
            {'op': 'patch', 'kind': 'port', 'tenant': self.project.id, 'name': port['id'],
             'security_groups': ['lost']}]}
        self.tern.call('POST', 'changes', forgotten)
        self.project.update('port', port, dns_name='renamed')
        await_delivery()
        self.assertTrue(self.tern.call('GET', strays[0]))
        self.tern.call('POST', 'changes', forgotten)
        for options, left in ([], strays), (['--delete'], []):
            self.assertEqual(0, self.neutron.command('repair', *options).returncode)
            await_delivery()
            self.assertEqual(port['security_groups'], self.tern.call('GET', path)['security_groups'])
            self.assertEqual(left, [stray for stray in strays if self.tern.call('GET', stray)])

    def test_an_edit_deletes_no_stray_that_a_sweep_would_spare(self):
        port, path = self.delivered_port()
        lost = [{'kind': 'network', 'tenant': self.project.id, 'name': str(uuid.uuid4())} for _ in range(21)]
        self.tern.call('POST', 'changes', {'ops': [
            {'op': 'patch', 'kind': 'port', 'tenant': self.project.id, 'name': port['id'], 'enabled': False},
            *({'op': 'put', **each, **self.labels()} for each in lost)]})
        until(lambda: self.tern.call('GET', path)['enabled'], 'the edit is undone')
        await_delivery()
        paths = [f"{self.tenant}/networks/{each['name']}" for each in lost]
        self.assertEqual(paths, [each for each in paths if self.tern.call('GET', each)])
        self.tern.call('POST', 'changes', {'ops': [{'op': 'put', **lost[0], **self.labels(), 'mtu': 1400},
                                                   *({'op': 'delete', **each} for each in lost[1:])]})
        until(lambda: not self.tern.call('GET', paths[0]), 'the only stray is deleted')

    def test_a_repair_that_meets_a_newer_change_deletes_what_that_has_dropped(self):
        router, client = self.project.create('router'), self.stack.driver_client()
        subnet = self.project.subnet(router=router)
        await_delivery()
        with self.stack.driver_locked_out():
            with snapshot.transaction() as db:
                marks.add(db, [Mark(Stage.SEND, self.project.id, Key('subnet', subnet['id']), marks.SPARING)])

            def detach_first(*arguments):
                self.project.detach(router, subnet_id=subnet['id'])
                return Change(*arguments)

            with mock.patch.object(delivery, 'Change', detach_first):
                repair = delivery.Pass(client, self.project.id)
            with_room(repair.send)
        self.assert_in_step()
