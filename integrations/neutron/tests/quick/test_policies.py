"""QoS policies become the limits of Tern's ports."""
from tests.cloud.api import Rejected
from tests.cloud.stack import CloudTest, await_delivery


class PolicyTest(CloudTest):
    def add_rule(self, policy, kind, **fields):
        path = f"qos/policies/{policy['id']}/{kind}_rules"
        return f"{path}/{self.project.call('POST', path, {kind + '_rule': fields})['id']}"

    def test_a_port_follows_its_own_policy_or_else_its_networks(self):
        project = self.project
        subnet = project.subnet()
        port, network = project.port(subnet), {'id': subnet['network_id']}
        usual, own, spare = (project.create('policy', name=name) for name in ('usual', 'own', 'spare'))

        def limits():
            await_delivery()
            return self.tern.get(project, 'ports', port).get('limits')

        rule = self.add_rule(usual, 'bandwidth_limit', max_kbps=5000)
        project.update('network', network, qos_policy_id=usual['id'])
        self.assertEqual({'egress_kbps': 5000}, limits())
        project.call('PUT', rule, {'bandwidth_limit_rule': {'max_kbps': 3000, 'direction': 'ingress'}})
        self.assertEqual({'ingress_kbps': 3000}, limits())
        project.update('port', port, qos_policy_id=own['id'])
        self.add_rule(own, 'packet_rate_limit', max_kpps=7)
        self.assertEqual({'egress_kpps': 7}, limits())
        project.update('port', port, qos_policy_id=None)
        self.assertEqual({'ingress_kbps': 3000}, limits())
        project.call('DELETE', rule)
        self.assertIsNone(limits())

        for kind, fields in [('dscp_marking', {'dscp_mark': 8}), ('minimum_bandwidth', {'min_kbps': 100}),
                             ('bandwidth_limit', {'max_kbps': 1}),
                             ('packet_rate_limit', {'max_kpps': 1, 'direction': 'ingress'})]:
            with self.assertRaisesRegex(Rejected, '^400 .*Tern cannot provide'):
                self.add_rule(spare, kind, **fields)
