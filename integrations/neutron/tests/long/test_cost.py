"""Times one change in a small project and in a large one."""
import ipaddress
import statistics
import time
import uuid

from networking_tern.db import snapshot
from networking_tern.sync import delivery
from tests.cloud import database
from tests.cloud.api import Project
from tests.cloud.machines import Machine
from tests.cloud.processes import until
from tests.cloud.stack import CloudTest, await_delivery

SIZES = 20, 5000
ROUNDS = 15


def _copy(port, count):
    """Neutron's API would take a quarter of an hour for this."""
    first = ipaddress.ip_address('10.0.100.0')
    rows = [{'id': str(uuid.uuid4()), 'number': count * 10_000 + n, 'ip': str(first + n), 'original': port['id'],
             'mac': f'fa:16:00:00:{n >> 8:02x}:{n & 255:02x}'} for n in range(count)]
    database.for_each(
        rows,
        "INSERT INTO standardattributes (id, resource_type) SELECT %(number)s, 'ports'",
        'INSERT INTO ports (id, standard_attr_id, mac_address, project_id, network_id, admin_state_up, status, '
        "device_id, device_owner) SELECT %(id)s, %(number)s, %(mac)s, project_id, network_id, 1, 'DOWN', '', '' "
        'FROM ports WHERE id = %(original)s',
        'INSERT INTO ipallocations (port_id, ip_address, subnet_id, network_id) '
        'SELECT %(id)s, %(ip)s, subnet_id, network_id FROM ipallocations WHERE port_id = %(original)s',
        "INSERT INTO ml2_port_bindings (port_id, host, vif_type) SELECT %(id)s, 'hv-1', 'ovs'",
        'INSERT INTO securitygroupportbindings (port_id, security_group_id) '
        'SELECT %(id)s, security_group_id FROM securitygroupportbindings WHERE port_id = %(original)s')


def _seconds(action, *arguments):
    start = time.perf_counter()
    action(*arguments)
    return time.perf_counter() - start


class CostTest(CloudTest):
    def test_a_change_costs_the_same_in_a_large_project(self):
        sites = []
        for size in SIZES:
            project = Project()
            subnet = project.subnet('10.0.0.0/16', allocation_pools=[{'start': '10.0.0.2', 'end': '10.0.0.254'}])
            port = project.port(subnet)
            _copy(port, size)
            sites.append((project, subnet, {'id': port['security_groups'][0]}))
        self.addCleanup(self.forget, [subnet for _, subnet, _ in sites])
        self.neutron.command('repair')
        self.assert_in_step()

        self.compare('from POST to ACTIVE', sites, self.boot)
        self.client = self.stack.driver_client()
        await_delivery()
        sender = self.neutron.worker('sending')  # The test does its work from here on.
        sender.suspend()
        self.addCleanup(sender.resume)
        self.compare('delivering a port', sites, self.deliver_port)
        self.compare('delivering a revocation', sites, self.deliver_rule)

    def compare(self, what, sites, measure):
        small, large = map(statistics.median, zip(*([measure(*site) for site in sites] for _ in range(ROUNDS))))
        print(f'\n  {what}: {small * 1000:.0f} ms with {SIZES[0]} ports, {large * 1000:.0f} with {SIZES[1]}', end=' ')
        with self.subTest(what):
            self.assertLess(large, 1.5 * small)

    @staticmethod
    def boot(project, subnet, _):
        def create_and_plug():
            port = project.port(subnet, 'hv-0')
            machine.plug(port['id'], port['mac_address'])
            until(lambda: database.sql("SELECT 1 FROM ports WHERE id = %s AND status = 'ACTIVE'", port['id']),
                  'the port is ACTIVE', pause=0.01)

        machine = Machine('hv-0')
        seconds = _seconds(create_and_plug)
        machine.destroy()
        return seconds

    def deliver_port(self, project, subnet, _):
        project.port(subnet, 'hv-0')
        return _seconds(self.deliver, project)

    def deliver_rule(self, project, _, group):
        rule = project.allow(group, protocol='tcp')
        self.deliver(project)
        project.delete('security_group_rule', rule)
        return _seconds(self.deliver, project)

    def deliver(self, project):
        with snapshot.transaction() as db:
            delivery.spread(db)
        delivery.deliver(self.client, project.id)

    def forget(self, subnets):
        for subnet in subnets:
            database.sql('DELETE FROM ports WHERE network_id = %s', subnet['network_id'])
        self.neutron.command('repair', '--delete')
        await_delivery()
