"""What a guest is told of itself and of its neighbours."""
import json
from unittest import mock

from oslo_config import cfg

from networking_tern.client import Refused
from networking_tern.db import snapshot
from networking_tern.sync import delivery
from networking_tern.translate import networks, ports
from tests.cloud.api import Project, Rejected, ip_of
from tests.cloud.machines import Guest
from tests.cloud.processes import until
from tests.cloud.stack import CloudTest, await_delivery, with_room

SERVICE_IP = '192.0.2.254'


class ServiceTest(CloudTest):
    def test_a_guest_gets_its_metadata_and_its_name(self):
        guest = Guest(self.project, self.project.subnet(), 'hv-0', dns_name='Web-1')

        def output(*command):
            return guest.run('timeout', 5, 'busybox', *command, check=False).stdout

        identity = json.dumps([guest.port['device_id'], self.project.id])
        until(lambda: output('wget', '-Yoff', '-qO-', f'http://{SERVICE_IP}/latest') == identity, 'Nova knows it')
        until(lambda: guest.ip in output('nslookup', 'web-1.openstackgate.local', SERVICE_IP), 'it has a name')
        self.project.update('port', guest.port, dns_name='db.openstackgate.local.')
        until(lambda: guest.ip in output('nslookup', 'db.openstackgate.local', SERVICE_IP), 'it has a new name')
        assignment, = self.project.update('port', guest.port, dns_name='')['dns_assignment']
        until(lambda: guest.ip in output('nslookup', assignment['fqdn'], SERVICE_IP), "it has Neutron's own name")

    def test_a_visitor_sees_the_names_of_its_network(self):
        visitor, neighbour, _ = self.visitor_and_owners_guests()
        until(lambda: self.resolves(visitor, neighbour), 'the neighbour has a name')

    def test_a_visitor_sees_no_name_of_the_owners_other_networks(self):
        visitor, neighbour, private = self.visitor_and_owners_guests()
        until(lambda: self.resolves(visitor, neighbour), 'the neighbour has a name')
        until(lambda: self.resolves(neighbour, private), "the owner's own guest sees that name")
        self.assertFalse(self.resolves(visitor, private))

    def test_a_visitor_gets_its_port_below_feature_level_9_and_the_field_after_it(self):
        shared, driver = self.project.subnet(), self.stack.driver_client()
        await_delivery()

        def at_level_8(ops):
            for index, op in enumerate(ops):
                if 'network_names_only' in op:
                    raise Refused(409, {'op': index, 'field': 'network_names_only'})
            return driver.change(ops)

        with self.stack.driver_locked_out():
            port = Project().port(shared)
            old = mock.Mock(wraps=driver, change=at_level_8)
            with_room(lambda: delivery.deliver(old, self.project.id))
            held = self.tern.get(self.project, 'ports', port)
            self.assertEqual((True, None), (held['enabled'], held.get('network_names_only')))
        await_delivery()
        self.neutron.command('repair')
        until(lambda: self.tern.get(self.project, 'ports', port).get('network_names_only'), 'the field is set')

    def visitor_and_owners_guests(self):
        owner, other = self.project, Project()
        shared = owner.subnet()
        owner.create('rbac_policy', object_type='network', object_id=shared['network_id'], action='access_as_shared',
                     target_tenant=other.id)
        private = Guest(owner, owner.subnet('10.0.1.0/24'), 'hv-0', dns_name='private')
        neighbour = Guest(owner, shared, 'hv-0', dns_name='neighbour')
        return Guest(other, shared, 'hv-0'), neighbour, private

    @staticmethod
    def resolves(asker, guest):
        name = guest.port['dns_assignment'][0]['fqdn']
        return guest.ip in asker.run('timeout', 5, 'busybox', 'nslookup', name, SERVICE_IP, check=False).stdout

    def test_both_names_that_neutron_reports_resolve(self):
        guest = Guest(self.project, self.project.subnet6(self.project.subnet(), cidr='fd00::/64'), 'hv-0')
        self.assertEqual(2, len(guest.port['dns_assignment']))
        for each in guest.port['dns_assignment']:
            until(lambda: each['ip_address'] in guest.run('timeout', 5, 'busybox', 'nslookup', each['fqdn'], SERVICE_IP,
                                                          check=False).stdout, f"{each['fqdn']} resolves")

    def test_advertisements_lead_to_no_other_address_than_neutrons_in_any_mode(self):
        for mode in 'slaac', 'dhcpv6-stateless', 'dhcpv6-stateful':
            six = self.project.subnet6(self.project.subnet(), mode, cidr='fd00::/64', gateway_ip='fd00::1')
            guest = Guest(self.project, six, 'hv-0')
            until(lambda: guest.run('ip', '-6', 'route', 'show', six['cidr']).stdout, 'it knows its prefix')
            drawn = [] if mode == 'dhcpv6-stateful' else [ip_of(guest.port, 6) + '/64']
            until(lambda: guest.run('ip', '-6', '-br', 'addr', 'show', 'to', six['cidr']).stdout.split()[2:] == drawn,
                  f'it has drawn {drawn}')

    def test_a_subnet_has_a_name_server_though_neutron_keeps_no_names(self):
        subnets = self.project.subnet(), self.project.subnet(dns_nameservers=['0.0.0.0'])
        self.stack.driver_client()
        cfg.CONF.set_override('dns_domain', 'openstacklocal')
        self.addCleanup(cfg.CONF.clear_override, 'dns_domain')
        with snapshot.transaction() as db:
            domains = [networks.subnet(db, subnet['id'])['dns_domain'] for subnet in subnets]
        self.assertEqual(['openstacklocal', None], domains)

    def test_a_name_under_a_former_domain_costs_a_port_only_that_name(self):
        port = self.project.port(self.project.subnet(), dns_name='web.openstackgate.local.')
        with self.assertRaisesRegex(Rejected, '^400 .*directly under'):
            self.project.update('port', port, dns_name='a.b.openstackgate.local.')
        self.stack.driver_client()
        with snapshot.transaction() as db:
            before = ports.port(db, port['id'])
            cfg.CONF.set_override('dns_domain', 'new.example')
            self.addCleanup(cfg.CONF.clear_override, 'dns_domain')
            self.assertEqual({**before, 'hostname': None}, ports.port(db, port['id']))
