"""What tools that were written for other backends ask of Neutron."""
from tests.cloud import database
from tests.cloud.machines import Guest
from tests.cloud.processes import until
from tests.cloud.stack import OUTSIDE, CloudTest


class InventoryTest(CloudTest):
    def await_agents(self, **alive):
        wanted = {'hv-0': True, 'hv-1': True, 'hv-2': True, **alive}
        until(lambda: wanted == {agent['host']: agent['alive'] for agent in self.project.call('GET', 'agents')},
              f'the agents are {wanted}', pause=0.5)

    def test_each_switch_is_an_agent_that_lives_while_it_is_heard(self):
        self.tern.call('PUT', 'switches/dead', {
            'address': 'tcp:127.0.0.1:1', 'datapath_id': '00000000000000ff', 'tunnel_ip': '198.18.2.99'})
        try:
            self.await_agents(dead=False)
        finally:
            self.tern.call('DELETE', 'switches/dead')
            self.tern.call('POST', 'switches/dead/forget')
        database.sql('UPDATE agents SET heartbeat_timestamp = heartbeat_timestamp - INTERVAL 1 HOUR')
        self.await_agents()

    def test_a_router_may_be_distributed_and_highly_available(self):
        project = self.project
        router = self.router_with_gateway(ha=True, distributed=True)
        self.assertEqual((True, True), (router['ha'], router['distributed']))
        Guest(project, project.subnet(router=router), 'hv-0').await_answer(OUTSIDE)
        project.update('router', router, ha=False)
        self.assertEqual([False, True], [project.show('router', router)[mode] for mode in ('ha', 'distributed')])
        self.assert_in_step()
