import unittest

from networking_tern.model import Key
from networking_tern.sync.comparison import Pair
from networking_tern.sync.plan import Plan

NETWORK, SUBNET, PORT, GROUP, ROUTER, FLOATING = (
    Key(kind, kind[:2]) for kind in ('network', 'subnet', 'port', 'security_group', 'router', 'floating_ip'))


def plan_of(pairs):
    return Plan('project', 'cloud', pairs)


def rules(*numbers):
    return {'rules': [{'direction': 'ingress', 'protocol': number} for number in numbers]}


class PlanTest(unittest.TestCase):
    def test_order_and_absent_fields_are_no_difference(self):
        plan = plan_of({GROUP: Pair(rules(1, 2), rules(2, 1)), PORT: Pair({'switch': None}, {'up': False})})
        self.assertEqual({}, plan.operations())

    def test_the_order_of_name_servers_is_one(self):
        plan = plan_of({SUBNET: Pair({'dns_servers': ['a', 'b']}, {'dns_servers': ['b', 'a']})})
        self.assertEqual(['a', 'b'], plan.operations()[SUBNET]['dns_servers'])

    def test_a_put_keeps_an_operators_labels(self):
        plan = plan_of({GROUP: Pair(rules(1), {**rules(), 'labels': {'team': 'web'}})})
        self.assertEqual({'team': 'web', 'neutron/cloud': 'cloud'}, plan.operations()[GROUP]['labels'])

    def test_a_refused_group_still_loses_its_revoked_rules(self):
        plan = plan_of({GROUP: Pair(rules(2, 3), rules(1, 2))})
        plan.refuse(GROUP, 'too many')
        self.assertEqual(rules(2)['rules'], plan.operations()[GROUP]['rules'])
        self.assertEqual({GROUP: 'too many'}, plan.refusals)

    def test_a_refused_external_network_does_not_stay_on_its_former_vlan(self):
        key, held = Key('external_network', 'e'), {'cidr': 'a', 'physical_network': 'rack', 'vlan': 1}
        moved = {'physical_network': 'rack', 'vlan': 2}
        for pair in Pair({'cidr': 'b', **moved}, held), Pair(moved, held, 'only its segment can be held'):
            plan = plan_of({key: pair})
            if not pair.problem:
                plan.refuse(key, 'its range is in use')
            self.assertEqual({'op': 'patch', **key._asdict(), **moved}, plan.operations()[key])
            plan.refuse(key, 'that VLAN is taken')
            self.assertEqual({'op': 'patch', **key._asdict(), 'physical_network': None, 'vlan': None},
                             plan.operations()[key])

    def test_a_refused_external_network_keeps_the_vlan_that_it_should_have(self):
        key, segment = Key('external_network', 'e'), {'physical_network': 'rack', 'vlan': 1}
        plan = plan_of({key: Pair({'cidr': 'b', **segment}, {'cidr': 'a', **segment})})
        plan.refuse(key, 'its range is in use')
        self.assertEqual({}, plan.operations())

    def test_a_refused_prefix_leaves_its_guests_their_ipv4(self):
        port = {'ip': 'new', 'ip6': 'fd00::5', 'allowed_address_pairs': [{'ip': '::/0'}]}
        plan = plan_of({SUBNET: Pair({'cidr': 'a', 'cidr6': 'b'}, {'cidr': 'a'}), PORT: Pair(port, {'ip': 'old'})})
        for key in SUBNET, PORT:
            plan.refuse(key, 'it waits for a gateway')
        self.assertEqual([PORT], list(plan.operations()))
        self.assertLessEqual({'op': 'put', 'ip': 'new', 'ip6': None, 'allowed_address_pairs': []}.items(),
                             plan.operations()[PORT].items())

    def test_a_refused_port_gives_up_its_migration_before_it_is_shut(self):
        plan = plan_of({PORT: Pair({'ip': 'new', 'migrating_to': 'there'}, {'ip': 'old', 'enabled': True})})
        plan.refuse(PORT, 'first')
        self.assertLessEqual({'op': 'put', 'ip': 'new', 'migrating_to': None}.items(), plan.operations()[PORT].items())
        plan.refuse(PORT, 'second')
        self.assertLessEqual({'op': 'patch', 'enabled': False}.items(), plan.operations()[PORT].items())
        plan.refuse(PORT, 'third')
        self.assertEqual(({}, {PORT: 'first'}), (plan.operations(), plan.refusals))

    def test_a_port_runs_on_if_only_its_destination_is_refused(self):
        plan = plan_of({PORT: Pair({'enabled': True, 'migrating_to': 'nowhere'}, {'enabled': True})})
        plan.refuse(PORT, 'no such switch')
        self.assertEqual({}, plan.operations())

    def test_a_port_runs_on_if_only_what_needs_floods_is_refused(self):
        held = {'enabled': True, 'filtered': False, 'allowed_address_pairs': [{'ip': '10.0.0.9'}]}
        for more in {'anti_spoofing': False}, {'allowed_address_pairs': [{'ip': '10.0.0.9'}, {'ip': 'fd00::9'}]}:
            plan = plan_of({PORT: Pair({**held, **more}, held)})
            self.assertLessEqual(more.items(), plan.operations()[PORT].items())
            plan.refuse(PORT, 'it needs level 9')
            self.assertEqual(({}, {PORT: 'it needs level 9'}), (plan.operations(), plan.refusals))

    def test_a_port_runs_on_if_only_its_first_name_is_refused(self):
        plan = plan_of({PORT: Pair({'enabled': True, 'migrating_to': None, 'hostname': 'web'}, {'enabled': True})})
        plan.refuse(PORT, 'too many rules')
        self.assertEqual({}, plan.operations())

    def test_a_field_that_is_left_out_costs_no_port_anything_else(self):
        new = Key('port', 'new')
        plan = plan_of({PORT: Pair({'ip': 'a', 'later': True}, {'ip': 'a'}),
                        new: Pair({'ip': 'b', 'later': True}, None)})
        self.assertEqual([True, False], [plan.leave_out('later'), plan.leave_out('later')])
        self.assertEqual(([new], {}), (list(plan.operations()), plan.refusals))
        self.assertNotIn('later', plan.operations()[new])

    def test_a_router_whose_address_is_refused_still_routes(self):
        routes = [{'destination': 'a', 'nexthop': 'b'}]
        plan = plan_of({ROUTER: Pair({'routes': routes, 'external_network': 'out', 'external_ip': 'held'}, None)})
        while plan.operations()[ROUTER]['external_ip']:
            plan.refuse(ROUTER, 'unsettled')
        self.assertEqual(routes, plan.operations()[ROUTER]['routes'])

    def test_a_floating_ip_that_cannot_reach_its_new_port_leaves_the_old(self):
        plan = plan_of({FLOATING: Pair({'port': PORT.name}, {'port': 'old'}), PORT: Pair(None, None, 'unsupported')})
        self.assertEqual('delete', plan.operations()[FLOATING]['op'])

    def test_what_needs_a_refused_resource_is_left_out_with_it(self):
        plan = plan_of({NETWORK: Pair({'mtu': 1450}, None), SUBNET: Pair({'network': NETWORK.name}, None),
                        PORT: Pair({'subnet': SUBNET.name}, None), GROUP: Pair(rules(), rules(1))})
        plan.refuse(NETWORK, 'quota')
        self.assertEqual([GROUP], list(plan.operations()))
        self.assertEqual({NETWORK, SUBNET, PORT}, plan.refusals.keys())
