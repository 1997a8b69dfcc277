"""Kills either side while clients write. Judges by the two APIs alone."""
import concurrent.futures
import contextlib
import random
import threading
import time

import requests

from tests.cloud.api import PORT, Project, Rejected, ip_of
from tests.cloud.processes import until
from tests.cloud.stack import CloudTest, NeutronServer

BOUND_SECONDS = 5


class CrashTest(CloudTest):
    def setUp(self):
        super().setUp()
        self.subnet = self.project.subnet('10.0.0.0/20', self.router_with_gateway())
        self.group = self.project.group()
        self.project.port(self.subnet, security_groups=[self.group['id']])

    def write(self, project, stop):
        while not stop.wait(0.05):
            with contextlib.suppress(requests.RequestException, Rejected):
                number = random.randrange(1, 65536)
                rule = project.allow(self.group, protocol='udp', port_range_min=number, port_range_max=number)
                port = project.port(self.subnet, f'hv-{number % 3}', security_groups=[self.group['id']])
                floating = self.floating_ip(port, project) if number % 5 == 0 else None
                project.delete('security_group_rule', rule)
                if number % 2:
                    project.delete('port', port)
                elif floating:
                    project.delete('floatingip', floating)

    @contextlib.contextmanager
    def writers(self, *ports):
        stop = threading.Event()
        with concurrent.futures.ThreadPoolExecutor() as pool:
            running = [pool.submit(self.write, Project(self.project.id, self.project.token, port), stop)
                       for port in ports or [PORT] * 4]
            try:
                time.sleep(random.uniform(2, 4))
                yield
            finally:
                stop.set()
        for writer in running:
            writer.result()

    def differences(self):
        def neutron(kinds):
            return self.project.call('GET', f'{kinds}?project_id={self.project.id}')

        def tern(kinds):
            return self.tern.items(self.project, kinds).values()

        asked = {(port['id'], ip_of(port), port['binding:host_id'], *port['security_groups'])
                 for port in neutron('ports') if not port['device_owner'].startswith('network:')}
        asked |= {(each['floating_ip_address'], each['port_id']) for each in neutron('floatingips') if each['port_id']}
        asked |= {rule['port_range_min'] for rule in neutron('security-group-rules')}
        held = {(port['name'], port['ip'], port.get('switch', ''), *port['security_groups']) for port in tern('ports')}
        held |= {(each['ip'], each['port']) for each in tern('floating-ips')}
        held |= {rule.get('port_min') for group in tern('security-groups') for rule in group['rules']}
        return asked ^ held

    def assert_agree_soon(self):
        start, before = time.monotonic(), len(self.differences())
        if before:
            until(lambda: not self.differences(), 'the two agree')
        seconds = time.monotonic() - start
        print(f'[{before} differences, none after {seconds:.1f} s]', end=' ', flush=True)
        self.assertLess(seconds, BOUND_SECONDS)
        self.assert_in_step()

    def test_neutron_is_killed(self):
        for _ in range(3):
            with self.writers():
                self.neutron.kill()
            self.neutron.start()
            self.assert_agree_soon()

    def test_all_controllers_are_killed(self):
        with self.writers():
            self.tern.command('chaos', 'kill', 'controllers')
            time.sleep(5)
        self.tern.command('chaos', 'mend')
        self.tern.command('up')
        self.assert_agree_soon()

    def test_each_input_controller_hangs_or_dies(self):
        urls = self.tern.urls
        for fault in 'pause', 'kill':
            for number in range(3):
                # The test's own client asks that one last.
                self.tern.urls = urls[number + 1:] + urls[:number + 1]
                with self.writers():
                    self.tern.command('chaos', fault, f'input-{number}')
                try:
                    self.assert_agree_soon()
                finally:
                    self.tern.command('chaos', 'mend')
                    self.tern.command('up')

    def test_two_servers_race_and_one_stalls_and_dies(self):
        second = NeutronServer(self.tern, PORT + 1)
        second.start()
        with self.writers(PORT, PORT, second.port, second.port):
            for _ in range(10):
                sender = random.choice([second, self.neutron]).worker('sending')
                sender.suspend()
                time.sleep(random.random())
                sender.resume()
                time.sleep(random.random())
            second.kill()
        self.assert_agree_soon()
