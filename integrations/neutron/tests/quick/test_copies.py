"""A tenant's copy of a group stays true for as long as a port in Tern uses it, also one that Neutron does not know."""
from networking_tern.model import Key
from networking_tern.sync.change import Change
from tests.cloud import database
from tests.cloud.api import Project
from tests.cloud.processes import until
from tests.cloud.stack import CloudTest, await_delivery, with_room


class CopyTest(CloudTest):
    def setUp(self):
        super().setUp()
        self.subnet, self.group = self.project.subnet(), self.project.group()
        self.rules = [self.project.allow(self.group, protocol=name) for name in ('icmp', 'tcp')]
        self.port = self.project.port(self.subnet, security_groups=[self.group['id']])
        await_delivery()

    def allowed(self):
        return sorted(rule['protocol'] for rule in self.tern.get(self.project, 'security-groups', self.group)['rules']
                      if rule['direction'] == 'ingress')

    def test_a_pass_that_has_taken_only_one_members_mark_leaves_the_other_its_rules(self):
        other, client = self.project.port(self.subnet, security_groups=[self.group['id']]), self.stack.driver_client()
        await_delivery()
        with self.stack.driver_locked_out():
            for port in self.port, other:
                self.project.update('port', port, security_groups=[])
            with_room(lambda: Change(client, self.project.id, [Key('port', self.port['id'])]).send())
            self.assertEqual(['icmp', 'tcp'], self.allowed())
        self.assert_in_step()

    def test_a_port_that_the_database_has_lost_keeps_its_group_and_loses_what_is_revoked(self):
        self.tern.call('PUT', f'tenants/{self.project.id}/ports/lost', {
            'subnet': self.subnet['id'], 'security_groups': [self.group['id']]})
        try:
            self.project.delete('port', self.port)
            await_delivery()
            self.assertEqual(['icmp', 'tcp'], self.allowed())
            with self.stack.driver_locked_out():  # As if the port had never been known.
                database.sql("DELETE FROM tern_marks WHERE stage = 'refused' AND project = %s", self.project.id)
            self.assertEqual(0, self.neutron.command('repair').returncode)
            await_delivery()
            self.project.delete('security_group_rule', self.rules[0])
            await_delivery()
            until(lambda: self.allowed() == ['tcp'], 'the rule is revoked')
        finally:
            self.tern.call('DELETE', f'tenants/{self.project.id}/ports/lost')
        self.assert_in_step()

    def test_a_visitors_large_group_does_not_stop_the_owner_of_an_address_group(self):
        visitor = Project()
        offices = self.project.create('address_group', addresses=['192.0.2.1/32'])
        group = visitor.group()
        filler = visitor.create('address_group', addresses=[f'10.9.0.{n}/32' for n in range(1, 84)])
        for port in range(1, 13):
            visitor.allow(group, remote_address_group_id=filler['id'], protocol='tcp', port_range_min=port,
                          port_range_max=port)
        for protocol in 'tcp', 'udp':
            visitor.allow(group, remote_address_group_id=offices['id'], protocol=protocol)
        self.project.call('PUT', f"address-groups/{offices['id']}/add_addresses", {'addresses': ['192.0.2.2/32']})
        self.assertEqual(2, len(self.project.show('address_group', offices)['addresses']))
