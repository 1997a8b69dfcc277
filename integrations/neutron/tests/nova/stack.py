"""The cloud with real Nova, and its instances."""
import itertools
import re
import subprocess

from tests.cloud import keystone
from tests.cloud.api import ip_of
from tests.cloud.pings import INTERVAL, Pings
from tests.cloud.processes import run, until
from tests.cloud.stack import CloudTest, Stack
from tests.nova import compute, image


class NovaStack(Stack):
    endpoints, nova_login = compute.ENDPOINTS, keystone.LOGIN

    def start_nova(self):
        self.image, self.flavor = compute.start()


class Instance:
    def __init__(self, stack, project, name, port, host, caller=None):
        self._outside, self._project, self.port, self.ip = caller or stack.outside, project, port, ip_of(port)
        self.floating = None
        self.id = compute.call(project.token, 'compute', 'POST', 'servers', json={'server': {
            'name': name, 'imageRef': stack.image, 'flavorRef': stack.flavor, 'host': host,
            'networks': [{'port': port['id']}]}})['server']['id']

    def call(self, method, path='', **body):
        return compute.call(self._project.token, 'compute', method, f'servers/{self.id}{path}', json=body or None)

    def act(self, action, arguments, status='ACTIVE'):
        self.call('POST', '/action', **{action: arguments})
        return self.await_status(status)

    def await_status(self, status):
        """Returns its host."""
        def settled():
            server = self.call('GET')['server']
            assert server['status'] != 'ERROR', server.get('fault')
            return server['status'] == status and not server['OS-EXT-STS:task_state'] and server

        return until(settled, f'the instance is {status}', pause=0.5)['OS-EXT-SRV-ATTR:host']

    def await_login(self):
        until(lambda: not self.run('true', check=False).returncode, 'the instance takes a login', pause=0.5)

    def run(self, script, **options):
        return run(*self._ssh(script), **options)

    def pings(self, address):
        return not self.run(f'ping -c1 -W1 {address}', check=False).returncode

    def session(self, script):
        return subprocess.Popen(self._ssh(script), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)

    def _ssh(self, script):
        """From outside, at its floating IP."""
        return ['ip', 'netns', 'exec', self._outside.namespace, 'ssh', '-F/dev/null', '-i', image.KEY,
                '-oStrictHostKeyChecking=no', '-oUserKnownHostsFile=/dev/null', '-oLogLevel=ERROR', '-oBatchMode=yes',
                '-oConnectTimeout=10', '-oServerAliveInterval=20', f'root@{self.floating}', script]


class InstancePings(Pings):
    """BusyBox prints no times, so a gap is worked out from the numbers."""

    def __init__(self, instance, address):
        self._instance, self._file = instance, f'/tmp/pings-{address}'
        self._pid = instance.run(f'ping -i {INTERVAL} {address} </dev/null >{self._file} 2>&1 & echo $!').stdout.strip()

    def __exit__(self, *_):
        log = self._instance.run(f'kill -INT {self._pid} && sleep 1; cat {self._file}').stdout
        sent = re.search(r'(\d+) packets transmitted', log)
        assert sent, log[-500:]
        self.answers = sorted(set(map(int, re.findall(r'seq=(\d+) ttl', log))))
        self.longest_gap = INTERVAL * max(b - a for a, b in itertools.pairwise([-1, *self.answers, int(sent[1])]))


class NovaTest(CloudTest):
    stack_type = NovaStack

    def boot(self, name, subnet, host, group):
        """Gives it a floating IP, and does not wait."""
        port = self.project.port(subnet, security_groups=[group['id']])
        instance = Instance(self.stack, self.project, name, port, host)
        self.addCleanup(instance.call, 'DELETE')
        instance.floating = self.floating_ip(port)['floating_ip_address']
        return instance

    def group_for_logins(self):
        group = self.project.group()
        self.project.allow(group, protocol='tcp', port_range_min=22, port_range_max=22)
        return group
