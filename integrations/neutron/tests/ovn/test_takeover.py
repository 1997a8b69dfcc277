"""A running cloud moves to Tern and back, by the commands in the manual."""
import contextlib
import re
import shlex
import time

from tests.cloud import database, hypervisors
from tests.cloud.api import ip_of
from tests.cloud.pings import Pings
from tests.cloud.processes import DRIVER, FOLDER, run, until
from tests.cloud.stack import OUTSIDE
from tests.nova.stack import Instance, InstancePings, NovaTest
from tests.ovn.stack import OVN_CONF, START_CONTROLLER, STOP_CONTROLLER, TERN_CONF, OvnStack

CHECK, UPLINK, TABLES, COMPARE, TO_TERN, SYNC, COMPARE_WITH_OVN, TO_OVN = re.findall(
    r'```sh\n(.*?)```', (DRIVER / '../../docs/from-ovn.md').read_text(), re.DOTALL)
LONGEST_GAP = 10


def on_server(script, **options):
    return run('sh', '-ec', f'export PYTHONPATH=$PWD/installed PATH=$PWD/installed/bin:$PATH\n{script}', cwd=FOLDER,
               **options)


def on_all_hosts(script):
    """Later options of tern-attach take the place of the manual's examples."""
    hypervisors.on_each(lambda name: hypervisors.on(name, 'bash', '-ec', f'''
        systemctl() {{ if [ "$1" = enable ]; then {START_CONTROLLER}; else {STOP_CONTROLLER}; fi; }}
        tern-attach() {{ {hypervisors.ATTACH} "$@" {shlex.join(map(str, hypervisors.options(name)))}; }}
        {script}''', cwd=FOLDER))


class TakeoverTest(NovaTest):
    stack_type = OvnStack

    def test_the_check_names_each_obstacle_and_changes_nothing(self):
        project = self.project
        subnet = project.subnet(router=project.create('router'))

        def made(kind, **fields):
            resource = project.create(kind, **fields)
            self.addCleanup(project.delete, kind, resource)
            return resource

        def port(**fields):
            return made('port', network_id=subnet['network_id'], **fields)

        floating = made('floatingip', floating_network_id=self.stack.public['id'])
        target = project.port(project.subnet('10.0.1.0/24', self.router_with_gateway()))
        self.addCleanup(project.delete, 'port', target)
        log = project.call('POST', 'log/logs', {'log': {'resource_type': 'security_group'}})
        self.addCleanup(project.call, 'DELETE', f"log/logs/{log['id']}")
        expected = {resource['id']: words for resource, words in (
            (made('trunk', port_id=port()['id']), 'trunk .*attach each of its subports'),
            (log, 'packet log .*delete it'),
            (port(name='ovn-lb-vip-1'), 'load balancer .*amphora'),
            (port(fixed_ips=[{'subnet_id': subnet['id']}] * 2), '2 fixed IPs.*keep one'),
            (port(extra_dhcp_opts=[{'opt_name': 'domain-name', 'opt_value': 'a.example'}]), 'DHCP options.*remove'),
            (made('security_group', name='stateless', stateful=False), 'stateless .*a stateful group'),
            (made('network', **{'provider:network_type': 'vlan', 'provider:physical_network': 'public'}),
             'must be external.*move its guests'),
            (made('router', external_gateway_info={'network_id': self.stack.public['id'], 'enable_snat': False}),
             'source NAT.*turn source NAT on'),
            (project.call('POST', f"floatingips/{floating['id']}/port_forwardings", {'port_forwarding': {
                'protocol': 'tcp', 'internal_port_id': target['id'], 'internal_ip_address': ip_of(target),
                'external_port_range': '1:17', 'internal_port_range': '1:17'}}), 'port forwarding .*remove some'))}

        database.sql('CREATE USER reader@localhost')
        database.sql('GRANT SELECT ON neutron.* TO reader@localhost')
        (FOLDER / 'reader.conf').write_text(TERN_CONF.read_text().replace('//root@', '//reader@').replace(
            'tern-router,', 'tern-router,trunk,'))
        done = on_server(CHECK.replace('tern.conf', 'reader.conf'), check=False)
        self.assertEqual(1, done.returncode, done.stderr)
        first, *lines = done.stdout.splitlines()
        self.assertRegex(first, '^configuration: .*service plugin trunk')
        found = {re.search(r'(\S+):', line)[1]: line for line in lines}
        self.assertEqual(expected.keys(), found.keys(), done.stdout)
        for name, words in expected.items():
            self.assertRegex(found[name], words)

    def test_there_and_back(self):
        self.build()
        with self.a.session('cat') as session:
            self.assert_moves_gently('to Tern', self.to_tern, session)
            self.assert_in_step()
            self.project.await_status('port', self.a.port, 'ACTIVE')
            for host in hypervisors.NAMES:
                self.assertNotRegex(hypervisors.on(host, 'ovs-vsctl', 'show').stdout, 'Port (ovn-|patch-)')
                hypervisors.on(host, hypervisors.ATTACH, *hypervisors.options(host))  # as for an upgrade
            self.change_under_tern()
            self.assert_moves_gently('to OVN', self.to_ovn, session)
        for host in hypervisors.NAMES:
            self.assertNotRegex(hypervisors.on(host, 'ovs-vsctl', 'show').stdout, 'Port tern|Controller')
        self.project.allow(self.shut, protocol='icmp')
        self.stack.outside.await_answer(self.d.floating)

    def build(self):
        project, router = self.project, self.router_with_gateway()
        near, far = (project.subnet(f'10.0.{n}.0/24', router) for n in (1, 2))
        for n, subnet in enumerate((near, far), 1):
            project.attach(router, subnet_id=project.subnet6(subnet, cidr=f'fd00:{n}::/64')['id'])
        self.near, self.open, self.shut, self.late = near, *(self.group_for_logins() for _ in range(3))
        project.allow(self.open, protocol='icmp')
        project.allow(self.open, protocol='ipv6-icmp', ethertype='IPv6')
        self.revoked = project.allow(self.late, protocol='icmp')
        self.a, self.b = self.boot('a', near, 'hv-0', self.open), self.boot('b', near, 'hv-1', self.late)
        self.d = self.boot('d', near, 'hv-1', self.shut)

        # This one goes out from the router's address, and is called through a forwarding.
        self.c = c = Instance(self.stack, project, 'c', project.port(far, security_groups=[self.open['id']]), 'hv-1')
        floating = self.floating_ip({'id': None})
        project.call('POST', f"floatingips/{floating['id']}/port_forwardings", {'port_forwarding': {
            'protocol': 'tcp', 'external_port': 22, 'internal_port': 22, 'internal_port_id': c.port['id'],
            'internal_ip_address': c.ip}})
        c.floating = floating['floating_ip_address']
        self.instances = [self.a, self.b, c, self.d]
        for instance in self.instances:
            instance.await_status('ACTIVE')
            instance.await_login()
        outside = self.stack.outside
        self.allowed = {
            'to a floating IP': (outside, self.a.floating), 'within a network': (self.a, self.b.ip),
            'routed': (self.a, c.ip), 'routed IPv6': (self.a, ip_of(c.port, 6)), 'by source NAT': (c, OUTSIDE)}
        self.forbidden = {'from outside': (outside, self.d.floating), 'from another host': (self.a, self.d.ip),
                          'from the same host': (c, self.d.ip)}

    def change_under_tern(self):
        """OVN must learn of both on the way back."""
        self.project.delete('security_group_rule', self.revoked)
        self.stack.outside.await_silence(self.b.floating)
        self.forbidden['by a revoked rule'] = self.allowed['within a network']
        e = self.boot('e', self.near, 'hv-1', self.open)
        e.await_status('ACTIVE')
        e.await_login()
        self.instances.append(e)
        self.allowed['within a network'] = self.a, e.ip

    def to_tern(self):
        self.assertEqual('Nothing stands in the way.\n', on_server(CHECK).stdout)
        hypervisors.on('hv-2', 'sh', '-ec', f"NETWORK_ID={self.stack.public['id']}\n{UPLINK}")
        self.neutron.kill()
        on_server(TABLES)
        self.stack.start_neutron_with(TERN_CONF)
        until(lambda: not on_server(COMPARE, check=False).returncode, 'Tern has everything')
        on_all_hosts(TO_TERN)

    def to_ovn(self):
        self.neutron.kill()
        on_server(SYNC)
        self.stack.start_neutron_with(OVN_CONF)
        until(lambda: not on_server(COMPARE_WITH_OVN, check=False).returncode, 'OVN has everything')
        on_all_hosts(TO_OVN)

    def assert_moves_gently(self, where, move, session):
        def lives():
            return [each.run('cat /proc/sys/kernel/random/boot_id; ip -o address | cut -d" " -f7').stdout
                    for each in self.instances]

        before = lives()
        for source, address in self.allowed.values():
            until(lambda: source.pings(address), f'{address} answers')
        with contextlib.ExitStack() as going:
            pings = {what: going.enter_context((InstancePings if isinstance(source, Instance) else Pings)(source, to))
                     for what, (source, to) in (self.allowed | self.forbidden).items()}
            move()
            time.sleep(2 * LONGEST_GAP)
            for instance in self.instances:
                instance.await_login()
        print(f'\n  {where}:', *(f'{what}: {result}' for what, result in pings.items()), sep='\n    ', flush=True)
        self.assertEqual([], [what for what in self.allowed if pings[what].longest_gap > LONGEST_GAP])
        self.assertEqual([], [what for what in self.forbidden if pings[what].answers])
        self.assertEqual(before, lives())
        self.assertEqual('0', self.d.run("awk '/^Icmp: [0-9]/ { printf $10 }' /proc/net/snmp").stdout, 'pings came in')
        print(where, file=session.stdin)
        self.assertEqual(where + '\n', session.stdout.readline())
