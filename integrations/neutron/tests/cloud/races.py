"""Requests that meet on one resource, and a way to make two of them overlap on two servers.

The parameters of a request name the things that it needs, and a new project is given just those.
"""
import concurrent.futures
import functools
import inspect
import time

from tests.cloud import agreement, database
from tests.cloud.api import PORT, Project, Rejected
from tests.cloud.processes import PATIENCE, until
from tests.cloud.stack import CloudTest, NeutronServer, await_delivery


def _policy(api):
    policy = api.create('policy', name='slow')
    api.call('POST', f"qos/policies/{policy['id']}/bandwidth_limit_rules", {'bandwidth_limit_rule': {'max_kbps': 900}})
    return policy


def _edit_offices(api, offices, verb, address):
    api.call('PUT', f"address-groups/{offices['id']}/{verb}_addresses", {'addresses': [address]})


THINGS = {
    'network': lambda api: api.create('network'),
    'subnet': lambda api, network: api.create('subnet', network_id=network['id'], ip_version=4, cidr='10.0.0.0/24'),
    'port': lambda api, subnet: api.port(subnet, security_groups=[]),
    'group': lambda api: api.group(),
    'member': lambda api, subnet, group: api.port(subnet, security_groups=[group['id']]),
    'rule': lambda api, group: api.allow(group, protocol='udp'),
    'peers': lambda api: api.group(),
    'offices': lambda api: api.create('address_group', name='offices', addresses=['198.51.100.0/30']),
    'offices_rule': lambda api, group, offices: api.allow(group, remote_address_group_id=offices['id']),
    'policy': _policy,
    'router': lambda api: api.create('router'),
    'interface': lambda api, router, subnet: api.attach(router, subnet_id=subnet['id']),
    'gateway': lambda api, router, outside: api.update('router', router, external_gateway_info={
        'network_id': outside['network_id'], 'external_fixed_ips': [{'subnet_id': outside['id']}]}),
    'floating': lambda api, outside: api.create(
        'floatingip', floating_network_id=outside['network_id'], subnet_id=outside['id']),
    'association': lambda api, floating, port, interface, gateway: api.update(
        'floatingip', floating, port_id=port['id']),
}

# Each makes one thing refer to another.
REFERENCES = {
    **{f'make {name}': THINGS[name]
       for name in ('subnet', 'port', 'member', 'interface', 'gateway', 'association')},
    'make subnet6': lambda api, network, subnet: api.subnet6(
        subnet, 'dhcpv6-stateful', cidr='fd00::/64', gateway_ip='fd00::1'),
    'join group': lambda api, port, group: api.update('port', port, security_groups=[group['id']]),
    'allow peers': lambda api, group, member, peers: api.allow(group, remote_group_id=peers['id']),
    'allow offices': lambda api, group, member, offices: api.allow(
        group, protocol='tcp', remote_address_group_id=offices['id']),
    'limit port': lambda api, port, policy: api.update('port', port, qos_policy_id=policy['id']),
    'limit network': lambda api, network, port, policy: api.update('network', network, qos_policy_id=policy['id']),
    'add route': lambda api, router, interface: api.update(
        'router', router, routes=[{'destination': '10.9.0.0/24', 'nexthop': '10.0.0.9'}]),
}

EDITS = {
    'delete network': lambda api, network: api.delete('network', network),
    'disable network': lambda api, network, subnet: api.update('network', network, admin_state_up=False),
    'delete subnet': lambda api, subnet: api.delete('subnet', subnet),
    'end DHCP': lambda api, subnet: api.update('subnet', subnet, enable_dhcp=False),
    'delete port': lambda api, port: api.delete('port', port),
    'disable port': lambda api, port: api.update('port', port, admin_state_up=False),
    'renumber port': lambda api, port: api.update('port', port, fixed_ips=[{'ip_address': '10.0.0.200'}]),
    'leave group': lambda api, member: api.update('port', member, security_groups=[]),
    'delete group': lambda api, group: api.delete('security_group', group),
    'delete peers': lambda api, peers: api.delete('security_group', peers),
    'delete rule': lambda api, group, rule: api.delete('security_group_rule', rule),
    'delete offices': lambda api, offices: api.delete('address_group', offices),
    'add office': lambda api, offices: _edit_offices(api, offices, 'add', '198.51.100.8/30'),
    'remove office': lambda api, group, offices, offices_rule: _edit_offices(api, offices, 'remove', '198.51.100.0/30'),
    'delete policy': lambda api, policy: api.delete('policy', policy),
    'delete router': lambda api, router: api.delete('router', router),
    'disable router': lambda api, router, gateway: api.update('router', router, admin_state_up=False),
    'detach': lambda api, router, subnet, interface: api.detach(router, subnet_id=subnet['id']),
    'clear gateway': lambda api, router, gateway: api.update('router', router, external_gateway_info={}),
    'delete floating': lambda api, floating: api.delete('floatingip', floating),
    'dissociate': lambda api, floating, association: api.update('floatingip', floating, port_id=None),
}


def needs(request):
    return list(inspect.signature(request).parameters)[1:]


class RaceCase(CloudTest):
    def setUp(self):
        super().setUp()
        database.sql('CREATE USER IF NOT EXISTS second@localhost')
        database.sql('GRANT ALL ON neutron.* TO second@localhost')
        # A lock with the name of a server's user stops its transactions just before they commit.
        for user in 'root', 'second':
            database.sql(f'CREATE DEFINER = {user}@localhost TRIGGER gate_{user} BEFORE INSERT ON tern_marks '
                         f"FOR EACH ROW IF NEW.stage = 'send' AND USER() = '{user}@localhost' "
                         f"THEN DO GET_LOCK('{user}', {PATIENCE}), RELEASE_LOCK('{user}'); END IF")
            self.addCleanup(database.sql, f'DROP TRIGGER gate_{user}')
        self.second = NeutronServer(self.tern, PORT + 1, user='second')
        self.second.start()
        self.addCleanup(self.second.kill)

    def race(self, first, second, lead=None):
        """With a `lead` in seconds for the first, it is left to chance how the two meet."""
        project, made = Project(), {'outside': self.stack.first_range}

        def prepared(request, api):
            for name in needs(request):
                if name not in made:
                    made[name] = prepared(THINGS[name], project)()
            return functools.partial(request, api, *map(made.get, needs(request)))

        with self.subTest(f'{first}, and {second}', lead=lead):
            requests = [prepared((REFERENCES | EDITS)[name], Project(project.id, project.token, port))
                        for name, port in ((first, PORT), (second, self.second.port))]
            await_delivery()
            statuses = statuses_of(requests, lead)
            await_delivery()
            self.assertEqual([], agreement.differences(project, self.tern), statuses)
            subnets = project.call('GET', 'subnets?project_id=' + project.id)
            only_ipv6 = {each['id'] for each in subnets if all(other['ip_version'] == 6 for other in subnets)}
            refused = dict(database.sql('SELECT name, reason FROM tern_marks WHERE project = %s AND stage = %s',
                                        project.id, 'refused'))
            self.assertEqual(only_ipv6, refused.keys(), (statuses, refused))
            for name in only_ipv6:  # Other tests expect nothing refused.
                project.delete('subnet', {'id': name})
        for thing, edit in ('floating', 'delete floating'), ('router', 'clear gateway'):  # Outside addresses are few.
            if thing in made:
                _status(functools.partial(EDITS[edit], project, *map(made.get, needs(EDITS[edit]))))


def statuses_of(requests, lead=None):
    with concurrent.futures.ThreadPoolExecutor() as pool:
        sent = _overlap(pool, *requests) if lead is None else _stagger(pool, *requests, lead)
    return [each.result() for each in sent]


def _overlap(pool, first, second):
    """Both read before either commits. The first is delivered before the second commits, as far as locks allow."""
    def await_halt(sent, user, gated=True):
        until(lambda: sent.done() or (gated and database.waits_for_name(user)) or database.waits_for_row(user),
              'the request has ended, or waits')
        return sent

    with database.named_lock('second'):
        with database.named_lock('root'):
            leading = await_halt(pool.submit(_status, first), 'root')
            following = await_halt(pool.submit(_status, second), 'second')
        if await_halt(leading, 'root', gated=False).done():
            until(lambda: not database.sql("SELECT 1 FROM tern_marks WHERE stage = 'send'"), 'the first is delivered')
    return [leading, following]


def _stagger(pool, first, second, lead):
    leading = pool.submit(_status, first)
    time.sleep(lead)
    return [leading, pool.submit(_status, second)]


def _status(request):
    try:
        request()
    except Rejected as refusal:
        return refusal.status
    return 200
