"""Crashes, slow workers, and other writers in Tern."""
import uuid

from networking_tern.client import Tern, Unavailable
from networking_tern.db import snapshot
from networking_tern.sync import delivery, sweep
from networking_tern.sync.change import Overtaken
from tests.cloud import database
from tests.cloud.api import PORT, Project
from tests.cloud.processes import FOLDER, PATIENCE, until
from tests.cloud.stack import CloudTest, NeutronServer, await_delivery, with_room


class ConsistencyTest(CloudTest):
    def setUp(self):
        super().setUp()
        self.subnet, self.group = self.project.subnet(), self.project.group()
        self.port = self.project.port(self.subnet, 'hv-0', security_groups=[self.group['id']],
                                      fixed_ips=[{'ip_address': '10.0.0.5'}])
        await_delivery()

    def is_open(self):
        rules = self.tern.get(self.project, 'security-groups', self.group)['rules']
        return any(rule['direction'] == 'ingress' for rule in rules)

    def test_a_slow_worker_cannot_bring_back_a_rule_that_came_and_went(self):
        client = self.stack.driver_client()
        with self.stack.driver_locked_out():
            rule = self.project.allow(self.group)
            with snapshot.transaction() as db:
                delivery.spread(db)
            slow = delivery.Pass(client, self.project.id)
            self.assertIn(('security_group', self.group['id']), slow.keys)
            self.project.delete('security_group_rule', rule)
        await_delivery()
        self.assertRaises(Overtaken, with_room, slow.send)
        self.assertFalse(self.is_open())

    def test_changes_outlive_a_neutron_that_never_sent_them(self):
        rule = self.project.allow(self.group)
        until(self.is_open, 'the rule is in Tern')
        with self.stack.driver_locked_out():
            self.project.delete('security_group_rule', rule)
            self.project.delete('port', self.port)
            heir = self.project.port(self.subnet, 'hv-1', security_groups=[self.group['id']],
                                     fixed_ips=self.port['fixed_ips'])
            self.assertEqual('ovs', heir['binding:vif_type'])
            self.neutron.kill()
        # As if it had died between saving the port and binding it.
        database.sql("UPDATE ml2_port_bindings SET vif_type = 'unbound' WHERE port_id = %s", heir['id'])
        self.neutron.start()
        until(lambda: self.project.show('port', heir)['binding:vif_type'] == 'ovs', 'the binding is finished')
        await_delivery()
        self.assertFalse(self.is_open())
        self.assertEqual([heir['id']], list(self.tern.items(self.project, 'ports')))

    def test_a_refused_port_is_in_error_and_blocks_nothing(self):
        squatter = f'tenants/{self.project.id}/ports/{uuid.uuid4()}'
        made = self.tern.call('PUT', squatter, {'subnet': self.subnet['id'], 'ip': '10.0.0.9'})
        rule = self.project.allow(self.group)
        other = self.project.port(self.subnet, security_groups=[self.group['id']],
                                  fixed_ips=[{'ip_address': '10.0.0.6'}])
        await_delivery()
        with self.stack.driver_locked_out():
            self.project.update('port', self.port, fixed_ips=[{'ip_address': '10.0.0.9'}])
            self.project.delete('security_group_rule', rule)
        self.project.await_status('port', self.port, 'ERROR')
        await_delivery()
        self.assertFalse(self.is_open())
        self.assertFalse(self.tern.get(self.project, 'ports', self.port)['enabled'])
        self.assertTrue(self.tern.get(self.project, 'ports', other)['enabled'])

        self.assertIn('refused: ip: 10.0.0.9 is taken', self.neutron.command('repair', '--delete').stdout)
        await_delivery()
        self.assertEqual(made['resources'][0]['revision'], self.tern.call('GET', squatter)['revision'])

        self.tern.call('DELETE', squatter)
        self.project.await_status('port', self.port, 'DOWN')
        self.assertTrue(self.tern.get(self.project, 'ports', self.port)['enabled'])

    def test_a_group_over_the_tenants_limit_holds_up_no_revocation_and_shuts_no_port(self):
        project, client = self.project, self.stack.driver_client()
        rule = project.allow(self.group)
        wide = [{'direction': 'ingress', 'protocol': 'tcp', 'port_min': 1, 'port_max': 65534,
                 'remote_cidr': f'10.{number // 250}.{number % 250}.0/24'} for number in range(1000)]
        for number in range(12):  # Each counts as 32,000 rules, of the 400,000 that a tenant may have.
            self.tern.call('PUT', f'tenants/{project.id}/security-groups/wide-{number}', {'rules': wide})
        large = project.group()
        offices = project.create('address_group', addresses=[f'198.51.100.{host}/32' for host in range(100)])
        with self.stack.driver_locked_out():
            for low in 1, 3, 5, 7, 9, 11:
                project.allow(large, protocol='tcp', port_range_min=low, port_range_max=65534,
                              remote_address_group_id=offices['id'])
            project.update('port', self.port, security_groups=[self.group['id'], large['id']])
            project.delete('security_group_rule', rule)
            with snapshot.transaction() as db:
                delivery.spread(db)
            with_room(lambda: delivery.deliver(client, project.id))
            refused = database.sql("SELECT name FROM tern_marks WHERE stage = 'refused' AND project = %s", project.id)
            is_open, port = self.is_open(), self.tern.get(project, 'ports', self.port)
        project.await_status('network', {'id': self.subnet['network_id']}, 'ERROR')
        for number in range(12):
            self.tern.call('DELETE', f'tenants/{project.id}/security-groups/wide-{number}')
        self.assertEqual((False, True, ((large['id'],),)), (is_open, port['enabled'], refused))
        until(lambda: len(self.tern.get(project, 'security-groups', large)['rules']) > 600, 'the group has room')

    def test_a_sweep_undoes_nothing_that_is_newer_than_its_lists(self):
        client = self.stack.driver_client()
        with self.stack.driver_locked_out():
            self.project.update('port', self.port, security_groups=[])
            old = sweep.sweep(client)
            self.assertIn(self.group['id'], [each.key.name for each in old.differences if each.pair.stray])
        new = self.project.port(self.subnet, 'hv-0', security_groups=[self.group['id']])
        self.project.call('POST', f"ports/{self.port['id']}/bindings", {'binding': {'host': 'hv-1'}})
        await_delivery()
        before = self.tern.items(self.project, 'ports')
        self.assertEqual('hv-1', before[self.port['id']]['migrating_to'])
        self.assertEqual([self.group['id']], before[new['id']]['security_groups'])
        old.repair(delete=True)
        await_delivery()
        self.assertEqual(before, self.tern.items(self.project, 'ports'))

    def test_a_controller_with_another_authoritys_certificate_is_not_believed(self):
        distrustful = Tern(self.tern.urls, FOLDER / 'token', None, PATIENCE)
        self.assertRaisesRegex(Unavailable, 'CERTIFICATE_VERIFY_FAILED', distrustful.find, '/tenants')

    def test_edits_by_hand_are_undone(self):
        tenant = f'tenants/{self.project.id}'
        self.tern.call('PUT', f"{tenant}/security-groups/{self.group['id']}", {'rules': [{'direction': 'ingress'}]})
        until(lambda: not self.is_open(), 'the rule is gone')
        self.tern.call('DELETE', tenant + '?cascade=true')
        until(lambda: self.tern.get(self.project, 'ports', self.port), 'the tenant is back')

    def test_a_floating_ip_is_down_while_its_routers_interface_is(self):
        router = self.router_with_gateway()
        interface = self.project.port(self.subnet, fixed_ips=[{'ip_address': '10.0.0.1'}])
        self.project.attach(router, port_id=interface['id'])
        floating = self.floating_ip(self.port)
        for up, status in (False, 'DOWN'), (True, 'ACTIVE'):
            self.project.update('port', interface, admin_state_up=up)
            await_delivery()
            self.assertEqual(status, self.project.show('floatingip', floating)['status'])
            self.assertEqual(status, self.project.show('port', interface)['status'])

    def test_an_interface_that_lost_its_gateway_address_earlier_cuts_no_other_subnet_off(self):
        router = self.router_with_gateway()
        self.project.attach(router, subnet_id=self.subnet['id'])
        other = self.project.subnet('10.0.1.0/24', router)
        self.addCleanup(self.project.detach, router, subnet_id=other['id'])
        await_delivery()
        database.sql('UPDATE subnets SET gateway_ip = NULL WHERE id = %s', other['id'])
        self.project.port(self.subnet)
        await_delivery()
        self.assertIn('external_ip', self.tern.get(self.project, 'routers', router))

    def test_a_floating_ip_is_down_while_its_router_is_refused_its_way_out(self):
        router = self.router_with_gateway()
        self.project.attach(router, subnet_id=self.subnet['id'])
        floating = self.floating_ip(self.port)
        self.project.await_status('floatingip', floating, 'ACTIVE')
        self.addCleanup(self.project.update, 'router', router, routes=[])
        database.sql('INSERT INTO routerroutes (destination, nexthop, router_id) VALUES (%s, %s, %s)',
                     '10.9.0.0/24', '203.0.113.1', router['id'])
        self.project.port(self.subnet)
        await_delivery()
        self.assertEqual('DOWN', self.project.show('floatingip', floating)['status'])

    def test_a_floating_ip_is_down_while_its_own_port_or_its_external_network_is(self):
        router = self.router_with_gateway()
        self.project.attach(router, subnet_id=self.subnet['id'])
        floating = self.floating_ip(self.port)
        own, = self.stack.admin.call('GET', f"ports?device_id={floating['id']}")

        def served(kind, resource, up):
            self.stack.admin.update(kind, resource, admin_state_up=up)
            await_delivery()
            return (bool(self.tern.get(self.project, 'floating-ips', floating)),
                    'external_ip' in self.tern.get(self.project, 'routers', router))

        self.assertEqual([(False, True), (True, True), (False, False), (True, True)], [
            served(kind, resource, up)
            for kind, resource in (('port', own), ('network', self.stack.public)) for up in (False, True)])

    def test_no_server_starts_before_the_migrations_have_run(self):
        database.sql('RENAME TABLE tern_virtual_ips TO put_aside')
        self.addCleanup(database.sql, 'RENAME TABLE put_aside TO tern_virtual_ips')
        with self.assertRaisesRegex(AssertionError, 'lacks tern_virtual_ips. Run: neutron-db-manage'):
            NeutronServer(self.tern, PORT + 1).start()

    def test_an_interface_that_neutron_never_finished_is_down(self):
        halfway = self.project.port(self.subnet, fixed_ips=[{'ip_address': '10.0.0.1'}],
                                    device_owner='network:router_interface')
        await_delivery()
        self.assertEqual('DOWN', self.project.show('port', halfway)['status'])

    def test_a_floating_ip_moves_between_tenants(self):
        other = Project()
        self.project.attach(self.router_with_gateway(), subnet_id=self.subnet['id'])
        abroad = self.project.port(other.subnet(router=self.router_with_gateway(other)))
        floating = self.floating_ip(self.port)
        self.project.await_status('floatingip', floating, 'ACTIVE')
        self.project.update('floatingip', floating, port_id=abroad['id'])
        until(lambda: self.tern.get(other, 'floating-ips', floating), 'the address has moved')
        self.assertFalse(self.tern.items(self.project, 'floating-ips'))
        self.project.await_status('floatingip', floating, 'ACTIVE')

    def test_a_change_is_delivered_while_the_drivers_input_controller_hangs(self):
        port = self.project.port(self.project.subnet())
        for number in range(3):
            self.tern.command('chaos', 'pause', f'input-{number}')
            try:
                self.project.update('port', port, dns_name=f'name-{number}')
                await_delivery()
            finally:
                self.tern.command('chaos', 'mend')
            self.assertEqual(f'name-{number}', self.tern.get(self.project, 'ports', port)['hostname'])
