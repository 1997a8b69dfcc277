"""Starts the cloud, once for all tests, with the driver installed as the manual says."""
import concurrent.futures
import contextlib
import functools
import os
import pathlib
import shutil
import sys
import unittest

import psutil
from oslo_config import cfg

from networking_tern import config
from networking_tern.client import Unavailable
from tests.cloud import api, database, keystone, nova
from tests.cloud.machines import Guest, Machine
from tests.cloud.processes import DRIVER, FOLDER, LONG_RUN, Daemon, answers, run, until
from tests.cloud.tern import Cluster

OUTSIDE = '203.0.113.1'
_HERE = pathlib.Path(__file__).parent
_INSTALLED = FOLDER / 'installed'
_ENVIRONMENT = {**os.environ, 'PYTHONPATH': str(_INSTALLED)}


def make_database(name):
    database.create(name)
    settings = FOLDER / f'{name}-database.conf'
    settings.write_text(f'[database]\nconnection = {database.url(name)}\n')
    run(sys.executable, '-c', 'from neutron.db.migration import cli; exit(cli.main())', '--config-file', settings,
        'upgrade', 'heads', env=_ENVIRONMENT, cwd=FOLDER)


class NeutronServer:
    def __init__(self, tern, port=api.PORT, schema='neutron', user='root'):
        self.port, self.settings = port, FOLDER / f'neutron-{port}.conf'
        self.settings.write_text((_HERE / 'neutron.conf').read_text().format(
            here=_HERE, folder=FOLDER, port=port, database=database.url(schema, user), nova=nova.URL,
            keystone=keystone.URL, auth_strategy='keystone' if LONG_RUN else 'noauth', password=keystone.PASSWORD,
            urls=','.join(tern.urls), ca=tern.ca))

    def start(self, sabotage=''):
        """`sabotage` is Python that runs first, for a test that needs a broken driver."""
        self.daemon = Daemon(
            f'neutron-{self.port}', sys.executable, '-c', f'from neutron.cmd.eventlet import server\n{sabotage}\n'
            'server.main()', '--config-file', self.settings, **_ENVIRONMENT)
        self.daemon.await_ready(lambda: answers(f'http://127.0.0.1:{self.port}') and self.worker('watching'))

    def kill(self):
        self.daemon.kill()

    def worker(self, job):
        for child in psutil.Process(self.daemon.process.pid).children():
            with contextlib.suppress(psutil.NoSuchProcess):
                if f'tern {job}' in ' '.join(child.cmdline()):
                    return child

    def command(self, *arguments):
        return run(_INSTALLED / 'bin/neutron-tern', '--config-file', self.settings, *arguments,
                   env=_ENVIRONMENT, check=False)


class Stack:
    def __init__(self):
        self.nova = nova.Nova()
        with concurrent.futures.ThreadPoolExecutor() as pool:
            tern, installed = pool.submit(Cluster), pool.submit(self._install)
            database.start()
            installed.result()
            migrated = pool.submit(make_database, 'neutron')
            if LONG_RUN:
                keystone.start(network=f'http://127.0.0.1:{api.PORT}', compute=nova.URL)
            migrated.result()
        self.tern = tern.result()
        self._token_id = self._issue_token('token')
        self.neutron = NeutronServer(self.tern)
        self.neutron.start()
        self.admin = api.Project()
        self.public = self.admin.create('network', name='public', **{
            'router:external': True, 'provider:network_type': 'flat', 'provider:physical_network': 'public'})
        self.first_range = self.admin.create('subnet', network_id=self.public['id'], name='public', ip_version=4,
                                             cidr='203.0.113.0/24', enable_dhcp=False)
        self.outside = Machine('hv-2')
        self.outside.plug('uplink/' + self.public['id'])
        self.outside.run('ip', 'address', 'add', OUTSIDE + '/24', 'dev', 'eth0')

    @staticmethod
    def _install():
        source = shutil.copytree(DRIVER, FOLDER / 'source')  # pip builds in place
        run(sys.executable, '-m', 'pip', 'install', '--no-index', '--no-deps', '--no-build-isolation',
            '--target', _INSTALLED, source)

    def _issue_token(self, name):
        token = self.tern.call('POST', 'tokens?role=operator&name=neutron')
        (FOLDER / 'new-token').write_text(token['token'] + '\n')
        (FOLDER / 'new-token').rename(FOLDER / name)
        return token['id']

    @functools.cache
    def driver_client(self):
        """Sets the driver up in the test's own process, with a token of its own."""
        self._issue_token('spare-token')
        config.load(['--config-file', str(self.neutron.settings)])
        cfg.CONF.set_override('token_file', str(FOLDER / 'spare-token'), 'tern')
        return config.connect()

    @contextlib.contextmanager
    def driver_locked_out(self):
        """Revokes the driver's token, and gives it another afterwards."""
        self.tern.call('DELETE', f'tokens/{self._token_id}')
        try:
            yield
        finally:
            self._token_id = self._issue_token('token')


@functools.cache
def _started():
    """A future, so that a start that has failed is not tried again for each test."""
    with concurrent.futures.ThreadPoolExecutor() as pool:
        return pool.submit(Stack)


def await_delivery():
    until(lambda: not database.sql("SELECT 1 FROM tern_marks WHERE stage != 'refused' LIMIT 1"), 'all is delivered')


def with_room(send):
    """Repeats a change of the test's own for as long as Tern is too busy to judge it."""
    def is_judged():
        with contextlib.suppress(Unavailable):
            send()
            return True

    until(is_judged, 'Tern has room for the change')


class CloudTest(unittest.TestCase):
    """Each test has a project of its own."""

    def setUp(self):
        self.stack = _started().result()
        self.tern, self.neutron = self.stack.tern, self.stack.neutron
        self.project = api.Project()

    def router_with_gateway(self, project=None):
        return (project or self.project).create('router', external_gateway_info={
            'network_id': self.stack.public['id'], 'external_fixed_ips': [{'subnet_id': self.stack.first_range['id']}]})

    def floating_ip(self, port, project=None, **fields):
        return (project or self.project).create('floatingip', **{
            'floating_network_id': self.stack.public['id'], 'subnet_id': self.stack.first_range['id'],
            'port_id': port['id'], **fields})

    def announced_guest(self):
        guest = Guest(self.project, self.project.subnet(), 'hv-0')
        until(lambda: self.stack.nova.plugged[guest.port['id']], 'Nova hears of the first boot')
        await_delivery()
        return guest

    def replug(self, guest):
        guest.unplug(guest.port['id'])
        until(lambda: not self.tern.get(self.project, 'ports', guest.port)['up'], 'the port is down')
        guest.plug(guest.port['id'], guest.port['mac_address'])
        until(lambda: self.tern.get(self.project, 'ports', guest.port)['up'], 'the port is up')

    @contextlib.contextmanager
    def quota(self, **counts):
        await_delivery()
        self.tern.call('PATCH', f'tenants/{self.project.id}', {'quota': counts})
        try:
            yield
        finally:
            self.tern.call('PATCH', f'tenants/{self.project.id}', {'quota': None})

    def assert_in_step(self):
        """By the driver's own comparison."""
        until(lambda: not database.sql('SELECT 1 FROM tern_marks LIMIT 1'), 'all is delivered, and nothing refused')
        done = self.neutron.command('diff')
        self.assertEqual((0, ''), (done.returncode, done.stdout), done.stderr)

    @contextlib.contextmanager
    def nova_waiting_for(self, port):
        before = self.stack.nova.plugged[port['id']]
        yield
        until(lambda: self.stack.nova.plugged[port['id']] > before, 'Nova hears that the port is plugged')
