"""Times many ports at once, from the first request until Nova has heard of the last."""
import concurrent.futures
import time

from tests.cloud import hypervisors
from tests.cloud.processes import until
from tests.cloud.stack import CloudTest, await_delivery

HOSTS = 'hv-0', 'hv-1'


class BurstTest(CloudTest):
    def test_tern_keeps_up_with_neutrons_api(self):
        for number, count in enumerate((10, 200)):
            subnet = self.project.subnet(f'10.{number}.0.0/16')
            self.project.port(subnet)
            await_delivery()
            times = self.burst(subnet, count)
            print(f'\n  {count} ports:', ', '.join(f'{what} {took:.2f} s' for what, took in times.items()), end=' ')
            self.assertLess(times['in Tern'], 2)
            self.assertLess(times['Nova told'], 3 + times['made'])

    def burst(self, subnet, count):
        """Each time begins where the one before has ended."""
        times, began = {}, time.perf_counter()

        def note(what):
            times[what] = time.perf_counter() - began - sum(times.values())

        def held():
            found = self.tern.items(self.project, 'ports')
            return [found[port['id']] for port in ports if port['id'] in found]

        with concurrent.futures.ThreadPoolExecutor(4) as pool:
            ports = list(pool.map(lambda n: self.project.port(subnet, HOSTS[n % 2]), range(count)))
        note('made')
        until(lambda: sum('switch' in port for port in held()) == count, 'Tern has them')
        note('in Tern')
        for host in HOSTS:
            self.plug(host, [port['id'] for port in ports if port['binding:host_id'] == host])
        until(lambda: all(port['up'] for port in held()), 'they are up')
        note('plugged in and up')
        until(lambda: all(self.stack.nova.plugged[port['id']] for port in ports), 'Nova has heard of all')
        note('Nova told')
        return times

    def plug(self, host, labels):
        devices = {'b' + label[:8]: label for label in labels}
        hypervisors.on(host, 'ovs-vsctl', *' '.join(
            f'-- add-port br-int {name} -- set interface {name} type=tap external_ids:iface-id={label}'
            for name, label in devices.items()).split())
        self.addCleanup(hypervisors.on, host, 'ovs-vsctl', *' '.join(f'-- del-port {name}' for name in devices).split())
        hypervisors.on(host, 'ip', '-batch', '-', input=''.join(f'link set {name} up\n' for name in devices))
