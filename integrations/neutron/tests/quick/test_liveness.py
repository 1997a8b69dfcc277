"""A worker's connection to the database, when either end goes silent."""
import concurrent.futures
import select
import socket

import sqlalchemy as sa

from networking_tern.db import liveness
from tests.cloud import database
from tests.cloud.api import Project
from tests.cloud.machines import Guest
from tests.cloud.processes import until
from tests.cloud.stack import CloudTest

TCP_REPAIR = 19


def relay_until_asked_to_sleep(listener):
    """Then it forgets the connection without a word, as a machine does that is reset."""
    with listener.accept()[0] as worker, socket.socket(socket.AF_UNIX) as server:
        server.connect(str(database.SOCKET))
        data = b''
        while b'SLEEP' not in data:
            source = select.select([worker, server], [], [])[0][0]
            (server if source is worker else worker).sendall(data := source.recv(65536))
        worker.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)
        worker.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)


class LivenessTest(CloudTest):
    def connect(self, url):
        engine = sa.create_engine(url)
        liveness.guard(engine)
        connection = engine.connect()
        self.addCleanup(connection.invalidate)
        return connection

    def test_a_worker_notices_that_the_database_was_reset(self):
        with socket.create_server(('127.0.0.1', 0)) as listener, concurrent.futures.ThreadPoolExecutor() as pool:
            relay = pool.submit(relay_until_asked_to_sleep, listener)
            connection = self.connect(f'mysql+pymysql://root@127.0.0.1:{listener.getsockname()[1]}?read_timeout=99')
            self.assertRaisesRegex(sa.exc.OperationalError, 'reset by peer', connection.exec_driver_sql, 'DO SLEEP(1)')
            relay.result()

    def test_a_silent_worker_loses_its_locks(self):
        connection = self.connect(database.url('neutron'))
        connection.begin()
        connection.exec_driver_sql("UPDATE tern_cloud SET id = 'never committed'")
        self.assertEqual(1, len(database.sql('SELECT id FROM tern_cloud FOR UPDATE')))

    def test_a_row_that_a_silent_server_has_locked_holds_up_no_other_status(self):
        guest, stranger = Guest(self.project, self.project.subnet(), 'hv-0'), Project()
        with database.open_transaction('SELECT id FROM ports WHERE id = %s FOR UPDATE', guest.port['id']):
            guest.unplug(guest.port['id'])
            until(lambda: database.waits_for_row('root'), 'its status is being written')
            Guest(stranger, stranger.subnet(), 'hv-1')
            self.assertEqual('ACTIVE', self.project.show('port', guest.port)['status'])
        self.project.await_status('port', guest.port, 'DOWN')
