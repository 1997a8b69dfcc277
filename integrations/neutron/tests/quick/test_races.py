"""Two requests that overlap leave Tern as Neutron has it. The long run has every pair."""
import concurrent.futures
import os
import signal

from tests.cloud import database
from tests.cloud.api import Project
from tests.cloud.processes import until
from tests.cloud.races import RaceCase
from tests.cloud.stack import await_delivery


class RaceTest(RaceCase):
    def test_a_request_that_began_before_another_committed(self):
        self.race('make association', 'delete floating')
        self.race('allow offices', 'delete offices')
        self.race('detach', 'make association')
        self.race('make port', 'delete subnet')
        self.race('make port', 'make subnet6')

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
