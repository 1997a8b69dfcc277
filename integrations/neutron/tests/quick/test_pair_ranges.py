"""Which ports of a VLAN get a virtual IP that they list only by a range."""
import unittest
from unittest import mock

from networking_tern.db import marks
from networking_tern.db.marks import Stage
from networking_tern.sync import delivery
from tests.cloud import rack
from tests.cloud.api import Project
from tests.cloud.stack import CloudTest, await_delivery, with_room

VIRTUAL = '10.0.0.200'


class PairRangeTest(CloudTest):
    def setUp(self):
        super().setUp()
        self.subnet = rack.subnet(self, allocation_pools=[{'start': '10.0.0.2', 'end': '10.0.0.99'}])
        self.reservation = self.project.port(self.subnet, fixed_ips=[{'ip_address': VIRTUAL}])

    def listing(self, pair):
        return self.project.port(self.subnet, allowed_address_pairs=[{'ip_address': pair}])

    def assert_shared_by(self, *ports):
        await_delivery()
        self.assertCountEqual([port['id'] for port in ports], [
            name for name, port in self.tern.items(self.project, 'ports').items()
            if {'ip': VIRTUAL} in port.get('allowed_address_pairs', ())])

    def test_it_follows_the_reservation_and_the_other_ports(self):
        appliance = self.listing('0.0.0.0/0')
        self.assert_shared_by(appliance)
        exact, narrow = self.listing(VIRTUAL), self.listing('10.0.0.192/28')
        self.assert_shared_by(exact, narrow)
        self.project.update('port', self.reservation, **{'binding:host_id': 'hv-0'})
        self.assert_shared_by(exact)
        self.project.update('port', self.reservation, **{'binding:host_id': ''})
        self.assert_shared_by(exact, narrow)
        self.project.delete('port', self.reservation)
        self.assert_shared_by(exact)

    def test_three_ports_that_may_forward_it_to_each_other_do_not_share_it(self):
        self.assert_shared_by(self.listing('0.0.0.0/0'), self.listing('10.0.0.0/24'))
        self.listing('10.0.0.0/8')
        self.assert_shared_by()

    def test_only_ports_of_the_reservations_project_get_it(self):
        stranger = Project()
        for pair in '0.0.0.0/0', '10.0.0.192/28':
            stranger.port(self.subnet, allowed_address_pairs=[{'ip_address': pair}])
        self.assert_shared_by()
        self.assert_shared_by(self.listing('0.0.0.0/0'))

    def test_on_an_external_network_a_range_takes_nothing_of_the_pool_but_what_is_reserved(self):
        network = rack.network(self.project, 3901, **{'router:external': True})
        subnet = self.project.create('subnet', network_id=network['id'], ip_version=4, cidr='198.51.100.0/24',
                                     allocation_pools=[{'start': '198.51.100.10', 'end': '198.51.100.99'}])
        self.project.port(subnet, fixed_ips=[{'ip_address': '198.51.100.10'}])
        ranges = '198.51.100.0/25', '198.51.100.192/26'
        port = self.project.port(subnet, fixed_ips=[{'ip_address': '198.51.100.150'}],
                                 allowed_address_pairs=[{'ip_address': each} for each in ranges])
        await_delivery()
        self.assertCountEqual([{'ip': '198.51.100.10'}, {'ip': '198.51.100.192/26'}],
                              self.tern.get(self.project, 'ports', port)['allowed_address_pairs'])

    def test_ports_that_only_list_a_range_get_no_marks_however_many_they_are(self):
        listers = [self.listing('10.0.0.192/28') for _ in range(3)]
        await_delivery()
        with self.stack.driver_locked_out(), mock.patch.object(delivery, 'MAX_KEYS', 2):
            listers.append(self.listing('10.0.0.192/28'))
            with mock.patch.object(marks, 'add') as add, mock.patch.object(marks, 'remove'):
                attempt = delivery.Pass(self.stack.driver_client(), self.project.id)
                with_room(attempt.send)
                attempt.finish()
        self.assertEqual({(Stage.REPORT, listers[-1]['id'])},
                         {(mark.stage, mark.key.name) for mark in add.call_args.args[1] if mark.key.kind == 'port'})
        self.assert_shared_by(*listers)

    @unittest.expectedFailure  # journal/bugs/virtual-ip-in-a-crowded-range-is-dark.md
    def test_a_port_with_ten_pairs_gets_it_too(self):
        pairs = [{'ip_address': f'10.{number}.0.0/24'} for number in range(10)]
        self.assert_shared_by(self.project.port(self.subnet, allowed_address_pairs=pairs))
