"""Two requests that overlap leave Tern as Neutron has it. The long run has every pair."""
import concurrent.futures
import functools
import os
import signal

from tests.cloud import database
from tests.cloud.api import Project
from tests.cloud.processes import until
from tests.cloud.races import RaceCase, statuses_of
from tests.cloud.stack import await_delivery


class RaceTest(RaceCase):
    def test_a_request_that_began_before_another_committed(self):
        self.race('make association', 'delete floating')
        self.race('allow offices', 'delete offices')
        self.race('allow peers', 'delete peers')
        self.race('limit port', 'delete policy')
        self.race('detach', 'make association')
        self.race('make port', 'delete subnet')
        self.race('make port', 'make subnet6')
        self.race('make subnet6', 'delete subnet')

    def test_only_one_of_two_ports_gets_a_virtual_ips_last_place(self):
        subnet = self.project.subnet(allocation_pools=[{'start': '10.0.0.2', 'end': '10.0.0.99'}])
        pairs = {'allowed_address_pairs': [{'ip_address': '10.0.0.200', 'mac_address': '00:00:5e:00:01:07'}]}
        for _ in range(15):
            self.project.port(subnet, **pairs)
        ports = [self.project.port(subnet) for _ in range(2)]
        servers = self.project, Project(self.project.id, self.project.token, self.second.port)
        requests = [functools.partial(api.update, 'port', port, **pairs) for api, port in zip(servers, ports)]
        self.assertEqual([200, 400], sorted(statuses_of(requests)))
        counted = database.sql('SELECT * FROM tern_virtual_ips')
        for port in ports:
            self.project.update('port', port, admin_state_up=False)
        self.assertEqual(counted, database.sql('SELECT * FROM tern_virtual_ips'), 'only a newcomer delays others')

    def test_a_server_that_hangs_before_its_commit_loses_its_locks(self):
        port = self.project.port(self.project.subnet())
        await_delivery()
        hanging, processes = Project(self.project.id, self.project.token, self.second.port), self.second.daemon.process
        with concurrent.futures.ThreadPoolExecutor() as pool:
            with database.named_lock('second'):
                request = pool.submit(hanging.update, 'port', port, admin_state_up=False)
                until(lambda: database.waits_for_name('second'), 'it is about to commit')
                os.killpg(processes.pid, signal.SIGSTOP)
            try:
                self.assertTrue(database.sql('SELECT id FROM ports WHERE id = %s FOR UPDATE', port['id']))
            finally:
                os.killpg(processes.pid, signal.SIGCONT)
        self.assertFalse(request.result()['admin_state_up'])
        await_delivery()
        self.assertFalse(self.tern.get(self.project, 'ports', port)['enabled'])
