"""Counts the pings that live migrations lose."""
import re
import signal
import subprocess
import time

from tests.cloud.machines import Guest
from tests.cloud.migration import Migration
from tests.cloud.processes import FOLDER
from tests.cloud.stack import CloudTest


class MigrationTest(CloudTest):
    def test_no_ping_is_lost(self):
        subnet = self.project.subnet()
        caller, guest = Guest(self.project, subnet, 'hv-2'), Guest(self.project, subnet, 'hv-0')
        # The user-space datapath drops each tunnel's first packet.
        third = Guest(self.project, subnet, 'hv-1')
        for source, target in (caller, guest), (caller, third), (third, guest):
            source.await_answer(target.ip)

        with (FOLDER / 'pings').open('w') as log:
            ping = subprocess.Popen(['ip', 'netns', 'exec', caller.namespace, 'ping', '-ni0.02', guest.ip], stdout=log)
        self.addCleanup(ping.kill)
        for switch in 'hv-1', 'hv-2', 'hv-0', 'hv-2', 'hv-1', 'hv-0':
            migration = Migration(self.tern, self.project, guest, switch)
            migration.prepare()
            guest = migration.move()
            migration.finish()
            self.project.update('port', guest.port, **{'binding:profile': {}})
            self.project.await_status('port', guest.port, 'ACTIVE')
            time.sleep(1)
        self.assertTrue(caller.pings(guest.ip))
        ping.send_signal(signal.SIGINT)
        ping.wait()

        answered = set(map(int, re.findall(r'icmp_seq=(\d+) ttl', (FOLDER / 'pings').read_text())))
        print(f'[{len(answered)} of {max(answered)} answered]', end=' ', flush=True)
        self.assertEqual([], sorted(set(range(1, max(answered))) - answered))
