"""Pings that go on while something else happens."""
import itertools
import re
import signal
import subprocess
import tempfile
import time

INTERVAL = 0.05


class Pings:
    def __init__(self, machine, address):
        self._log = tempfile.TemporaryFile('w+')
        self._ping = subprocess.Popen(
            ['ip', 'netns', 'exec', machine.namespace, 'ping', '-nD', f'-i{INTERVAL}', address], stdout=self._log)

    def __enter__(self):
        self._began = time.time()
        return self

    def __exit__(self, *_):
        self._ping.send_signal(signal.SIGINT)
        ended = time.time()
        self._ping.wait()
        with self._log:
            self._log.seek(0)
            self.answers = [float(stamp) for stamp in re.findall(r'\[([\d.]+)\] \d+ bytes', self._log.read())]
        self.longest_gap = max(b - a for a, b in itertools.pairwise([self._began, *self.answers, ended]))

    def __str__(self):
        return f'{len(self.answers)} answers, longest gap {self.longest_gap:.2f} s'
