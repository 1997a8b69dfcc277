"""Guests on flat and VLAN networks."""
import json
import time
import uuid

from tests.cloud import database, hypervisors, rack
from tests.cloud.api import PORT, Project, Rejected, ip_of
from tests.cloud.machines import Guest, Machine
from tests.cloud.processes import FOLDER, until
from tests.cloud.stack import CloudTest, NeutronServer, await_delivery

ROUTER = '198.51.100.1'


class ProviderTest(CloudTest):
    def setUp(self):
        super().setUp()
        rack.lay(self.tern)

    def segment(self, vlan, **fields):
        network = rack.network(self.project, vlan, **fields)
        return self.project.create('subnet', network_id=network['id'], ip_version=4, cidr='198.51.100.0/24',
                                   allocation_pools=[{'start': '198.51.100.10', 'end': '198.51.100.99'}])

    def machine(self, vlan, *addresses):
        machine = rack.machine(vlan, *addresses)
        self.addCleanup(machine.destroy)
        return machine

    def guest(self, project, subnet, host):
        group = project.group()
        for family, protocol in ('IPv4', 'icmp'), ('IPv6', 'ipv6-icmp'):
            project.allow(group, ethertype=family, protocol=protocol)
        guest = Guest(project, subnet, host, security_groups=[group['id']])
        self.addCleanup(guest.destroy)
        return guest

    def test_projects_share_a_vlan_with_a_machine_in_both_families(self):
        subnet = self.segment(101, shared=True)
        self.project.subnet6(subnet, cidr='2001:db8:ee::/64', gateway_ip='2001:db8:ee::1')
        machine = self.machine(101, ROUTER + '/24', '2001:db8:ee::1/64')
        elsewhere = self.machine(102, '198.51.100.2/24')
        one, two = self.guest(self.project, subnet, 'hv-1'), self.guest(Project(), subnet, 'hv-2')
        one.await_answer(ROUTER)
        one.await_answer(two.ip)
        machine.await_answer(two.ip)
        machine.await_answer(ip_of(one.port, 6))
        self.assertIn(f'default via {ROUTER}', one.run('ip', 'route').stdout)
        self.assertFalse(elsewhere.pings(one.ip))
        self.assertEqual([self.project.id], self.external(subnet)['tenants'])
        self.assert_in_step()

    def external(self, subnet):
        return self.tern.call('GET', f"external-networks/{subnet['network_id']}")

    def test_guests_and_gateways_share_an_external_network(self):
        for vlan in None, 103:
            with self.subTest(vlan=vlan):
                subnet = self.segment(vlan, shared=True, **{'router:external': True})
                machine, visitor = rack.machine(vlan, ROUTER + '/24'), Project()
                router = visitor.create('router', external_gateway_info={'network_id': subnet['network_id']})
                inner = self.guest(visitor, visitor.subnet(router=router), 'hv-0')
                inner.await_answer(ROUTER)
                direct = self.guest(visitor, subnet, 'hv-2')
                floating = visitor.create('floatingip', floating_network_id=subnet['network_id'],
                                          port_id=inner.port['id'])
                visitor.await_status('floatingip', floating, 'ACTIVE')
                direct.await_answer(floating['floating_ip_address'])
                machine.await_answer(direct.ip)
                self.assert_in_step()

                visitor.delete('port', direct.port)
                self.assert_in_step()
                self.assertNotIn(subnet['id'], self.tern.items(self.project, 'subnets'))
                visitor.delete('floatingip', floating)
                visitor.update('router', router, external_gateway_info={})
                self.project.delete('network', {'id': subnet['network_id']})
                machine.destroy()
                self.assert_in_step()

    def test_a_router_attaches(self):
        subnet = self.segment(104)
        router = self.project.create('router')
        self.project.attach(router, subnet_id=subnet['id'])
        inner = self.guest(self.project, self.project.subnet(router=router), 'hv-0')
        machine = self.machine(104, '198.51.100.2/24')
        machine.run('ip', 'route', 'add', 'default', 'via', ROUTER)
        machine.await_answer(inner.ip)
        self.guest(self.project, subnet, 'hv-1').await_answer(inner.ip)
        self.assert_in_step()

    def test_a_network_needs_no_gateway_until_it_is_external(self):
        closed = self.segment(105, physical_network='closed')
        subnet = self.segment(105)
        self.assert_in_step()
        self.assertEqual([], self.external(closed)['switches'])

        network = {'id': subnet['network_id']}
        self.project.update('network', network, **{'router:external': True})
        self.assert_in_step()
        self.assertNotIn('tenants', self.external(subnet))
        self.project.delete('network', network)
        self.project.delete('subnet', closed)
        self.assert_in_step()

    def test_a_host_without_the_uplink_fails_to_bind(self):
        subnet = self.segment(106)
        port = self.project.port(subnet, 'hv-0')
        self.assertEqual('binding_failed', port['binding:vif_type'])
        self.assertIn(f"port {port['id']} on hv-0, since it has no interface with a link that is labelled uplink/rack",
                      (FOLDER / f'neutron-{PORT}.log').read_text())
        self.assertEqual('ovs', self.project.update('port', port, **{'binding:host_id': 'hv-1'})['binding:vif_type'])

    def test_a_running_guest_stays_bound_while_its_host_lacks_the_uplink(self):
        subnet = self.segment(109)
        port = self.guest(self.project, subnet, 'hv-1').port
        self.project.await_status('port', port, 'ACTIVE')
        hypervisors.on('hv-2', 'ip', 'link', 'set', 'to-hv-1', 'down')
        try:
            until(lambda: not self.uplinks_of('hv-1'), 'the link is heard to be down')
            moving = self.project.update('port', port, **{'binding:profile': {'migrating_to': 'hv-2'}})
            new = self.project.port(subnet, 'hv-1')
        finally:
            hypervisors.on('hv-2', 'ip', 'link', 'set', 'to-hv-1', 'up')
            until(lambda: self.uplinks_of('hv-1'), 'the link is heard again')
        self.assertEqual(('ovs', 'binding_failed'), (moving['binding:vif_type'], new['binding:vif_type']))
        self.neutron.kill()
        self.neutron.start()
        until(lambda: self.tern.get(self.project, 'ports', new).get('switch') == 'hv-1', 'a sweep binds the other')

    def uplinks_of(self, host):
        return [each for item in self.tern.call('GET', f'datapaths?switch={host}&physical_networks=rack')['items']
                for each in item['physical_networks'] if each['name'] == 'rack']

    def test_a_plain_uplink_with_the_networks_id_takes_no_guest_off_its_vlan(self):
        subnet = self.segment(110, **{'router:external': True})
        self.machine(110, ROUTER + '/24')
        guest = self.guest(self.project, subnet, 'hv-2')
        guest.await_answer(ROUTER)
        native = Machine('hv-2')
        self.addCleanup(native.destroy)
        native.plug('uplink/' + subnet['network_id'])
        until(lambda: len(self.uplinks_of('hv-2')) < sum(len(item['physical_networks']) for item in self.tern.call(
            'GET', 'datapaths?switch=hv-2&physical_networks=rack')['items']), 'the uplink is heard')
        end = time.monotonic() + 6  # The driver asks every 2 s.
        while time.monotonic() < end:
            self.assertEqual(110, self.external(subnet).get('vlan'))
        guest.await_answer(ROUTER)
        self.project.delete('port', guest.port)
        self.project.delete('network', {'id': subnet['network_id']})

    def test_a_guest_is_disabled_while_its_hosts_own_uplink_does_not_tag(self):
        subnet = self.segment(112, **{'router:external': True})
        label = 'uplink/' + subnet['network_id']
        for host in 'hv-1', 'hv-2':
            wire = Machine(host)
            self.addCleanup(wire.destroy)
            wire.plug(label)
            rack.say_tagged(host, label, 'true')
        until(lambda: 'vlan' not in (self.external(subnet) or {'vlan': 112}), 'it uses its own uplinks')
        until(lambda: self.project.update('port', port := self.project.port(subnet), **{'binding:host_id': 'hv-1'})
              ['binding:vif_type'] == 'ovs' or self.project.delete('port', port), 'a port binds')
        port, = self.project.call('GET', f"ports?network_id={subnet['network_id']}")
        for word, enabled in ('false', False), ('true', True):
            rack.say_tagged('hv-1', label, word)
            until(lambda: self.tern.get(self.project, 'ports', port).get('enabled') is enabled, f'enabled is {enabled}')
            self.project.await_status('port', port, 'DOWN' if enabled else 'ERROR')
        self.project.delete('port', port)
        self.project.delete('network', {'id': subnet['network_id']})

    def test_no_router_has_an_interface_on_an_external_network(self):
        subnet, router = self.segment(111), self.project.create('router')
        network = {'id': subnet['network_id']}
        self.project.attach(router, subnet_id=subnet['id'])
        with self.assertRaisesRegex(Rejected, '^400 .*interface on an external network'):
            self.project.update('network', network, **{'router:external': True})
        self.project.detach(router, subnet_id=subnet['id'])
        self.project.update('network', network, **{'router:external': True})
        with self.assertRaisesRegex(Rejected, '^400 .*interface on an external network'):
            self.project.attach(router, subnet_id=subnet['id'])
        self.project.delete('network', network)

    def test_sriov_binds_its_own_ports(self):
        server = NeutronServer(self.tern, PORT + 1)
        server.configure(mechanism_drivers='tern,sriovnicswitch')
        server.start()
        self.addCleanup(server.kill)
        project = Project(self.project.id, self.project.token, server.port)
        subnet, agent = self.segment(107), str(uuid.uuid4())
        database.sql("INSERT INTO agents (id, agent_type, `binary`, topic, host, created_at, started_at, "
                     "heartbeat_timestamp, configurations) VALUES (%s, 'NIC Switch agent', 'neutron-sriov-nic-agent', "
                     "'N/A', 'hv-1', UTC_TIMESTAMP, UTC_TIMESTAMP, UTC_TIMESTAMP + INTERVAL 1 HOUR, %s)",
                     agent, json.dumps({'device_mappings': {'rack': ['eth9']}}))
        self.addCleanup(database.sql, 'DELETE FROM agents WHERE id = %s', agent)
        port = project.port(subnet, 'hv-1', **{'binding:vnic_type': 'direct'})
        self.assertEqual(('hw_veb', '107'), (port['binding:vif_type'], port['binding:vif_details']['vlan']))

        database.sql("UPDATE ports SET status = 'ACTIVE' WHERE id = %s", port['id'])  # As its agent would have it.
        project.update('port', port, admin_state_up=True, device_id=str(uuid.uuid4()))
        self.assertEqual('ovs', project.port(subnet, 'hv-1')['binding:vif_type'])
        await_delivery()
        until(lambda: len(self.tern.items(self.project, 'ports')) == 1, 'Tern has its own port alone')
        self.assertEqual('ACTIVE', project.show('port', port)['status'])
        self.assert_in_step()

    def test_what_is_refused(self):
        subnet = self.segment(108)
        with self.assertRaisesRegex(Rejected, '^400 .*flat or vlan network needs a gateway'):
            self.project.create('subnet', network_id=subnet['network_id'], ip_version=4, cidr='10.9.0.0/24',
                                gateway_ip=None)
        with self.assertRaisesRegex(Rejected, '^400 .*a MAC of its own'):
            self.project.port(subnet, allowed_address_pairs=[
                {'ip_address': '198.51.100.5', 'mac_address': '00:00:5e:00:01:01'}])
