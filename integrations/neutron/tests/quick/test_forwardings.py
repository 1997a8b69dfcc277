"""Port forwarding, with real connections from outside."""
import subprocess
import sys

from tests.cloud.api import Rejected, ip_of
from tests.cloud.machines import Guest
from tests.cloud.processes import until
from tests.cloud.stack import OUTSIDE, CloudTest

SERVE = '''
import socket, sys
server = socket.create_server(('', int(sys.argv[1])))
while True:
    connection, (client, _) = server.accept()
    connection.sendall(f'{sys.argv[2]} for {client}'.encode())
    connection.close()
'''
ECHO = '''
import socket
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind(('', 53))
while True:
    server.sendto(*server.recvfrom(99))
'''
SEND = '''
import socket, sys
client = socket.socket(type=socket.SOCK_DGRAM)
client.settimeout(1)
client.connect((sys.argv[1], 5353))
client.send(b'hello')
assert client.recv(99) == b'hello'
'''
CALL = 'import socket, sys; print(socket.create_connection(sys.argv[1:], 1).recv(99).decode(), end="")'


class ForwardingTest(CloudTest):
    def setUp(self):
        super().setUp()
        self.router = self.router_with_gateway()
        self.subnet = self.project.subnet(router=self.router)
        self.floating = self.floating_ip({'id': None})
        self.path = f"floatingips/{self.floating['id']}/port_forwardings"

    def forward(self, port, **fields):
        return self.project.call('POST', self.path, {'port_forwarding': {
            'protocol': 'tcp', 'internal_port_id': port['id'], 'internal_ip_address': ip_of(port), **fields}})

    def serve(self, guest, *program):
        server = subprocess.Popen(['ip', 'netns', 'exec', guest.namespace, sys.executable, '-c', *program])
        self.addCleanup(server.wait)
        self.addCleanup(server.kill)

    def await_answer(self, port, name):
        def answer():
            address = self.floating['floating_ip_address']
            return self.stack.outside.run(sys.executable, '-c', CALL, address, port, check=False).stdout

        until(lambda: answer() == (f'{name} for {OUTSIDE}' if name else ''), f'port {port} leads to {name}')

    def test_one_address_leads_to_two_guests_as_their_groups_allow(self):
        project, group = self.project, self.project.group()
        one, two = (Guest(project, self.subnet, host, security_groups=[group['id']]) for host in ('hv-0', 'hv-1'))
        self.serve(one, SERVE, '22', 'one')
        self.serve(two, SERVE, '81', 'two')
        rule = project.allow(group, protocol='tcp', port_range_min=22, port_range_max=22)
        project.allow(group, protocol='tcp', port_range_min=81, port_range_max=81)
        first = self.forward(one.port, external_port=2201, internal_port=22)
        self.forward(two.port, external_port_range='8080:8082', internal_port_range='80:82')
        self.await_answer(2201, 'one')
        self.await_answer(8081, 'two')
        project.await_status('floatingip', self.floating, 'ACTIVE')
        self.assert_in_step()

        project.call('PUT', f"{self.path}/{first['id']}", {'port_forwarding': {'external_port': 2202}})
        self.await_answer(2202, 'one')
        self.await_answer(2201, None)
        project.delete('security_group_rule', rule)
        self.await_answer(2202, None)
        project.delete('port', one.port)
        self.assert_in_step()
        self.await_answer(8081, 'two')

        last, = project.call('GET', self.path)
        project.call('DELETE', f"{self.path}/{last['id']}")
        self.await_answer(8081, None)
        project.await_status('floatingip', self.floating, 'DOWN')
        until(lambda: list(self.tern.items(project, 'ports')) == [two.port['id']], 'the door has gone')
        project.update('floatingip', self.floating, port_id=two.port['id'])
        self.await_answer(81, 'two')
        self.assert_in_step()

    def test_udp(self):
        group = self.project.group()
        self.project.allow(group, protocol='udp', port_range_min=53, port_range_max=53)
        guest = Guest(self.project, self.subnet, 'hv-0', security_groups=[group['id']])
        self.serve(guest, ECHO)
        self.forward(guest.port, protocol='udp', external_port=5353, internal_port=53)
        until(lambda: not self.stack.outside.run(sys.executable, '-c', SEND, self.floating['floating_ip_address'],
                                                 check=False).returncode, 'the echo comes')

    def test_what_a_balancer_cannot_do_is_refused(self):
        port, elsewhere = map(self.project.port, (self.subnet, self.project.subnet('10.0.1.0/24', self.router)))
        self.forward(port, external_port=1, internal_port=1)
        for reason, (target, fields) in {
            'only TCP and UDP': (port, {'protocol': 'sctp', 'external_port': 2, 'internal_port': 2}),
            '17 ports': (port, {'external_port_range': '10:26', 'internal_port_range': '10:26'}),
            'port of its own': (port, {'external_port_range': '30:31', 'internal_port_range': '30'}),
            'one network': (elsewhere, {'external_port': 3, 'internal_port': 3}),
        }.items():
            with self.subTest(reason):
                self.assertRaisesRegex(Rejected, f'^400 .*{reason}', self.forward, target, **fields)
        self.assertEqual(1, len(self.project.call('GET', self.path)))
        self.project.await_status('floatingip', self.floating, 'ACTIVE')
        self.assert_in_step()

    def test_a_forwarding_to_a_virtual_ip_is_in_error(self):
        virtual = self.project.port(self.subnet)
        self.project.port(self.subnet, allowed_address_pairs=[{'ip_address': ip_of(virtual)}])
        self.forward(virtual, external_port=1, internal_port=1)
        self.addCleanup(self.project.delete, 'port', virtual)
        self.project.await_status('floatingip', self.floating, 'ERROR')
        self.assertIn('cannot lead to a virtual IP', self.neutron.command('diff').stdout)

    def test_so_is_one_to_an_address_that_a_later_port_may_claim(self):
        virtual = self.project.port(self.subnet)
        self.forward(virtual, external_port=1, internal_port=1)
        self.addCleanup(self.project.delete, 'port', virtual)
        for fields in {'allowed_address_pairs': [{'ip_address': '10.0.0.0/24'}]}, {'port_security_enabled': False}:
            self.project.await_status('floatingip', self.floating, 'ACTIVE')
            holder = self.project.port(self.subnet, **fields)
            self.project.await_status('floatingip', self.floating, 'ERROR')
            self.project.delete('port', holder)

    def test_and_one_whose_subnet_has_no_address_for_its_door(self):
        port = self.project.port(self.project.subnet('10.0.1.0/30', self.router), 'hv-0')
        self.forward(port, external_port=1, internal_port=1)
        self.addCleanup(self.project.delete, 'port', port)
        self.project.await_status('floatingip', self.floating, 'ERROR')
        self.assertIn('has none left', self.neutron.command('diff').stdout)
