"""Starts the cloud, once for all tests, with the driver installed as the manual says."""
import concurrent.futures
import contextlib
import functools
import importlib.metadata
import os
import pathlib
import re
import shutil
import sys
import tempfile
import unittest

import psutil
from oslo_config import cfg

from networking_tern import config
from networking_tern.client import Unavailable
from tests.cloud import api, database, hypervisors, keystone, nova
from tests.cloud.machines import Guest, Machine
from tests.cloud.processes import (
    DRIVER, FOLDER, LONG_RUN, NEUTRON, Daemon, answers, python, run, together, until, uwsgi)
from tests.cloud.tern import Cluster

OUTSIDE = '203.0.113.1'
_HERE = pathlib.Path(__file__).parent
_INSTALLED = FOLDER / 'installed'
_ENVIRONMENT = {**os.environ, 'PYTHONPATH': str(_INSTALLED)}


def make_database(name, *options):
    database.create(name)
    settings = FOLDER / f'{name}-database.conf'
    settings.write_text(f'[database]\nconnection = {database.url(name)}\n')
    run(*python('neutron.db.migration.cli'), '--config-file', settings, *options, 'upgrade', 'heads', env=_ENVIRONMENT,
        cwd=FOLDER)


class NeutronServer:
    def __init__(self, tern, port=api.PORT, schema='neutron', user='root', nova_login=nova.LOGIN):
        self.port, self.settings = port, FOLDER / f'neutron-{port}.conf'
        self.settings.write_text((_HERE / 'neutron.conf').read_text().format(
            here=_HERE, folder=FOLDER, port=port, database=database.url(schema, user), nova=nova_login,
            auth_strategy='keystone' if LONG_RUN else 'noauth', login=keystone.LOGIN + 'interface = public',
            urls=','.join(tern.urls), ca=tern.ca))

    def configure(self, **options):
        settings = self.settings.read_text()
        for name, value in options.items():
            settings = re.sub(f'(?m)^{name} = .*', f'{name} = {value}', settings)
        self.settings.write_text(settings)

    def start(self, sabotage='', with_driver=True):
        """`sabotage` is Python that runs first, for a test that needs a broken driver."""
        if NEUTRON == 21:
            command = *python('neutron.cmd.eventlet.server', first=sabotage), '--config-file', self.settings
        else:
            workers, = importlib.metadata.entry_points(name='neutron-periodic-workers')
            # Neutron loads its policies at a process's first request, and meanwhile its other threads answer 403.
            setup = (f'import neutron.wsgi\n{sabotage}\nfrom neutron.wsgi.api import application\n'
                     'from neutron import policy; policy.init()')
            command = together(uwsgi(f':{self.port}', setup, processes=2),
                               (*python(workers.module, workers.attr, sabotage), '--config-file', self.settings))
        # Neutron keeps the time of its start in a temporary file, named by a process id that the next start has too.
        self.daemon = Daemon(f'neutron-{self.port}', *command, **_ENVIRONMENT | {
            'OS_NEUTRON_CONFIG_FILES': str(self.settings), 'TMPDIR': tempfile.mkdtemp(dir=FOLDER)})
        self.daemon.await_ready(lambda: answers(f'http://127.0.0.1:{self.port}')
                                and (not with_driver or self.worker('watching')))

    def kill(self):
        self.daemon.kill()

    def worker(self, job):
        for child in psutil.Process(self.daemon.process.pid).children(recursive=True):
            with contextlib.suppress(psutil.NoSuchProcess):
                title = ' '.join(child.cmdline())
                # In 26, both jobs are threads of neutron-periodic-workers.
                if f'tern {job}' in title or (NEUTRON == 26 and 'periodic' in title and 'uwsgi' not in title):
                    return child

    def command(self, *arguments):
        return run(_INSTALLED / 'bin/neutron-tern', '--config-file', self.settings, *arguments,
                   env=_ENVIRONMENT, check=False)


class Stack:
    endpoints, nova_login = {}, nova.LOGIN
    migration_options = ()

    def __init__(self):
        hypervisors.lay_networks()
        with concurrent.futures.ThreadPoolExecutor() as pool:
            tern, installed = pool.submit(Cluster), pool.submit(self._install)
            switches = pool.submit(hypervisors.on_each, self.start_switch)
            database.start()
            installed.result()
            migrated = pool.submit(make_database, 'neutron', *self.migration_options)
            if LONG_RUN:
                keystone.start(network=f'http://{hypervisors.CONTROL}:{api.PORT}', **self.endpoints)
            self.start_nova()
            migrated.result()
            switches.result()
        self.tern = tern.result()
        self._token_id = self._issue_token('token')
        self.neutron = NeutronServer(self.tern, nova_login=self.nova_login)
        self.start_neutron()
        self.admin = api.Project()
        self.public = self.admin.create('network', name='public', **{
            'router:external': True, 'provider:network_type': 'flat', 'provider:physical_network': 'public'})
        self.first_range = self.admin.create('subnet', network_id=self.public['id'], name='public', ip_version=4,
                                             cidr='203.0.113.0/24', enable_dhcp=False)
        self.outside = Machine('hv-2')
        self.plug_outside()
        self.outside.run('ip', 'address', 'add', OUTSIDE + '/24', 'dev', 'eth0')

    def start_switch(self, name):
        hypervisors.start(name)
        hypervisors.on(name, hypervisors.ATTACH, *hypervisors.options(name))

    def start_nova(self):
        self.nova = nova.Nova()

    def start_neutron(self):
        self.neutron.start()

    def plug_outside(self):
        self.outside.plug('uplink/' + self.public['id'])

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
def _started(stack_type):
    """A future, so that a start that has failed is not tried again for each test."""
    with concurrent.futures.ThreadPoolExecutor() as pool:
        return pool.submit(stack_type)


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
    """Each test has a project of its own. One run can have only one type of stack."""

    stack_type = Stack

    def setUp(self):
        self.stack = _started(self.stack_type).result()
        self.tern, self.neutron = self.stack.tern, self.stack.neutron
        self.project = api.Project()

    def router_with_gateway(self, project=None, **fields):
        return (project or self.project).create('router', **fields, external_gateway_info={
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
