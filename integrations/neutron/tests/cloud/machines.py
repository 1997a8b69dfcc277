"""Machines that are network namespaces, plugged into Tern's switches as Nova would plug them."""
import itertools
import pathlib

from tests.cloud import hypervisors
from tests.cloud.api import ip_of
from tests.cloud.processes import run, until

LEASE = pathlib.Path(__file__).with_name('lease')
_numbers = itertools.count()


class Machine:
    def __init__(self, switch):
        self.switch, self.namespace, self._taps = switch, f'machine{next(_numbers)}', {}
        run('ip', 'netns', 'add', self.namespace)

    def plug(self, label, mac=None, bridge='br-int', settings=()):
        device, tap = f'eth{len(self._taps)}', f'tap{next(_numbers)}'
        self._taps[label] = tap
        hypervisors.on(self.switch, 'ovs-vsctl', 'add-port', bridge, tap, *settings,
                       '--', 'set', 'interface', tap, 'type=tap', f'external_ids:iface-id={label}')
        run('ip', '-n', self.switch, 'link', 'set', tap, 'netns', self.namespace)
        self.run('ip', 'link', 'set', tap, 'name', device, *(['address', mac] if mac else []), 'up')

    def boot(self, project, port):
        self.plug(port['id'], port['mac_address'])
        project.await_status('port', port, 'ACTIVE')
        self.run('udhcpc', '-fnq', '-t100', '-T1', '-i', 'eth0', '-O', 'mtu', '-O', 'staticroutes', '-s', LEASE)

    def unplug(self, label):
        hypervisors.on(self.switch, 'ovs-vsctl', 'del-port', self._taps.pop(label))

    def destroy(self):
        for label in list(self._taps):
            self.unplug(label)
        run('ip', 'netns', 'delete', self.namespace)

    def run(self, *command, **options):
        return run('ip', 'netns', 'exec', self.namespace, *command, **options)

    def pings(self, address):
        return not self.run('ping', '-n', '-c1', '-W0.3', address, check=False).returncode

    def await_answer(self, address):
        until(lambda: self.pings(address), f'{address} answers')

    def await_silence(self, address):
        until(lambda: not self.pings(address) and not self.pings(address), f'{address} is silent')


class Guest(Machine):
    """Has a new port, which is ACTIVE, and its lease."""

    def __init__(self, project, subnet, switch, **fields):
        super().__init__(switch)
        self.port = project.port(subnet, switch, **fields)
        self.ip = ip_of(self.port)
        self.boot(project, self.port)
