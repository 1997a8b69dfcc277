"""Commands, daemons and waiting."""
import importlib.metadata
import os
import pathlib
import shlex
import signal
import subprocess
import sys
import time

import psutil
import requests

FOLDER = pathlib.Path(os.environ['STACK'])
DRIVER = pathlib.Path(__file__).parents[2]
PATIENCE = 120
# A long run has Keystone.
LONG_RUN = 'LONG_RUN' in os.environ
NEUTRON = int(importlib.metadata.version('neutron').partition('.')[0])


def python(module, function='main', first=''):
    """The command that calls a function. Debian has the scripts for these only in packages with services."""
    return sys.executable, '-c', f'import {module} as module\n{first}\nexit(module.{function}())'


def uwsgi(address, setup, processes=1, threads=4):
    """The command that serves the `application` which some Python sets up."""
    return ('uwsgi_python3', '--http-socket', address, '--master', '--processes', processes, '--threads', threads,
            '--lazy-apps', '--need-app', '--disable-logging', '--buffer-size', 65535, '--add-header',
            'Connection: close', '--set', f'start-time={int(time.time())}', '--eval', setup)


def together(*commands):
    """The command that runs these until one of them ends."""
    script = ''.join(shlex.join(map(str, each)) + ' &\n' for each in commands) + 'wait -n'
    return 'unshare', '--pid', '--fork', '--kill-child', '--mount-proc', 'bash', '-c', script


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
        descendants = psutil.Process(self.process.pid).children(recursive=True)
        os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()
        psutil.wait_procs(descendants, PATIENCE)
