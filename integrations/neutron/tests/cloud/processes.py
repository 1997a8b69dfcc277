"""Commands, daemons and waiting."""
import os
import pathlib
import signal
import subprocess
import time

import requests

FOLDER = pathlib.Path(os.environ['STACK'])
DRIVER = pathlib.Path(__file__).parents[2]
PATIENCE = 120
# A long run has Keystone.
LONG_RUN = 'LONG_RUN' in os.environ


def run(*command, check=True, **options):
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True, **{'timeout': 600, **options})
    if check and done.returncode:
        raise AssertionError(f'{done.args} ended with {done.returncode}:\n{done.stdout[-4000:]}{done.stderr[-4000:]}')
    return done


def until(condition, what, pause=0.05):
    """Returns the condition's first true value."""
    deadline = time.monotonic() + PATIENCE
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise AssertionError(f'waited in vain until {what}')
        time.sleep(pause)
    return value


def answers(url):
    try:
        return requests.get(url, timeout=PATIENCE).ok
    except requests.ConnectionError:
        return False


class Daemon:
    def __init__(self, name, *command, **environment):
        self.log = FOLDER / f'{name}.log'
        with self.log.open('a') as log:
            self.process = subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                                            env={**os.environ, **environment}, cwd=FOLDER, start_new_session=True)

    def await_ready(self, condition):
        until(lambda: self.process.poll() is not None or condition(), f'{self.log.stem} is ready', pause=0.2)
        assert self.process.poll() is None, self.log.read_text()[-4000:]

    def kill(self):
        os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()
