"""Nova with two compute hosts, and what it needs: RabbitMQ, Placement and Glance."""
import concurrent.futures
import pathlib
import re
import shutil

import requests

from tests.cloud import database, hypervisors, keystone
from tests.cloud.hypervisors import CONTROL
from tests.cloud.processes import DRIVER, FOLDER, NEUTRON, PATIENCE, Daemon, answers, python, run, until, uwsgi
from tests.nova import image

HOSTS = 'hv-0', 'hv-1'
ENDPOINTS = {'compute': f'http://{CONTROL}:8773/v2.1', 'placement': f'http://{CONTROL}:8778',
             'image': f'http://{CONTROL}:9292'}
_HERE = pathlib.Path(__file__).parent
_NOVA = FOLDER / 'nova.conf'
_MANAGE = *python('nova.cmd.manage'), '--config-file', _NOVA


def call(token, service, method, path, **body):
    answer = requests.request(method, f'{ENDPOINTS[service]}/{path}', timeout=PATIENCE, **body, headers={
        'X-Auth-Token': token, 'OpenStack-API-Version': 'compute 2.79',
        'Content-Type': 'application/octet-stream' if 'data' in body else 'application/json'})
    assert answer.ok, answer.text
    return answer.json() if answer.content else None


def start():
    """Returns the ids of an image and a flavor."""
    (FOLDER / 'rabbitmq.conf').write_text('loopback_users = none\n')
    broker = Daemon('rabbitmq', '/usr/lib/rabbitmq/bin/rabbitmq-server', HOME=str(FOLDER), **{
        f'RABBITMQ_{name}': str(value) for name, value in dict(
            NODENAME='rabbit@localhost', CONFIG_FILE=FOLDER / 'rabbitmq.conf', MNESIA_BASE=FOLDER / 'rabbitmq',
            LOGS='-', ENABLED_PLUGINS_FILE=FOLDER / 'none', SERVER_ADDITIONAL_ERL_ARGS='+S 1 +sbwt none').items()})
    with concurrent.futures.ThreadPoolExecutor() as pool:
        placed, uploaded = pool.submit(_start_placement), pool.submit(_start_glance)
        _configure_nova()
        placed.result()
        broker.await_ready(lambda: 'Server startup complete' in broker.log.read_text())
        _start_nova()
    flavor = {'id': 'tiny', 'name': 'tiny', 'ram': 256, 'vcpus': 1, 'disk': 1}
    call(keystone.token(), 'compute', 'POST', 'flavors', json={'flavor': flavor})
    return uploaded.result(), flavor['id']


def _start_placement():
    database.create('placement')
    settings = FOLDER / 'placement.conf'
    settings.write_text(f"[placement_database]\nconnection = {database.url('placement')}\n"
                        f'[keystone_authtoken]\n{keystone.LOGIN}')
    run('placement-manage', '--config-file', settings, 'db', 'sync')
    Daemon('placement', *uwsgi(':8778', 'from placement import wsgi; application = wsgi.init_application()'),
           OS_PLACEMENT_CONFIG_DIR=str(FOLDER)).await_ready(lambda: answers(ENDPOINTS['placement']))


def _start_glance():
    database.create('glance')
    settings = FOLDER / 'glance-api.conf'
    settings.write_text(
        '[DEFAULT]\ntransport_url = fake:/\nenabled_backends = disk:file\n[glance_store]\ndefault_backend = disk\n'
        + ''.join(f'[{store}]\nfilesystem_store_datadir = {FOLDER}/images/{store}\n'
                  for store in ('disk', 'os_glance_staging_store', 'os_glance_tasks_store'))
        + '[paste_deploy]\nflavor = keystone\n'
        f"[database]\nconnection = {database.url('glance')}\n[keystone_authtoken]\n{keystone.LOGIN}")
    shutil.copy('/etc/glance/glance-api-paste.ini', FOLDER)
    run('glance-manage', '--config-file', settings, 'db_sync')
    setup = 'from glance.common import wsgi_app; application = wsgi_app.init_app()'
    Daemon('glance', *uwsgi(':9292', setup),
           OS_GLANCE_CONFIG_DIR=str(FOLDER)).await_ready(lambda: answers(ENDPOINTS['image']))
    kernel, initrd, disk = image.build()
    return _upload(disk, 'qcow2', kernel_id=_upload(kernel, 'aki'), ramdisk_id=_upload(initrd, 'ari'),
                   os_command_line='console=ttyS0 quiet mitigations=off')


def _upload(file, kind, **properties):
    token = keystone.token()
    made = call(token, 'image', 'POST', 'v2/images', json={
        'name': file.name, 'disk_format': kind, 'container_format': 'bare' if kind == 'qcow2' else kind,
        'visibility': 'public', **properties})
    call(token, 'image', 'PUT', f"v2/images/{made['id']}/file", data=file.read_bytes())
    return made['id']


def _configure_nova():
    manual = (DRIVER / '../../docs/openstack.md').read_text().partition('**2.')[0]
    _NOVA.write_text(
        (_HERE / 'nova.conf').read_text().format(control=CONTROL, folder=FOLDER, login=keystone.LOGIN,
                                                 database=database.url('nova'), api_database=database.url('nova_api'))
        + ''.join(re.findall(r'```ini\n(.*?)```', manual, re.DOTALL)).replace(
            'THE_HYPERVISORS_SECRET', hypervisors.SECRET.read_text()))
    shutil.copy('/etc/nova/api-paste.ini', FOLDER)
    for name in 'nova', 'nova_api', 'nova_cell0':
        database.create(name)
    run(*_MANAGE, 'api_db', 'sync')
    run(*_MANAGE, 'cell_v2', 'map_cell0', '--database_connection', database.url('nova_cell0'))
    run(*_MANAGE, 'cell_v2', 'create_cell', '--name', 'one')
    run(*_MANAGE, 'db', 'sync')


def _start_nova():
    for name in 'conductor', 'scheduler':
        Daemon(f'nova-{name}', *python(f'nova.cmd.{name}'), '--config-file', _NOVA)
    for name, port, older in ('osapi_compute', 8773, 'openstack.compute'), ('metadata', 8774, 'metadata'):
        setup = (f'from nova.api.{older} import wsgi; application = wsgi.init_application()' if NEUTRON == 21
                 else f'from nova.wsgi.{name} import application')
        Daemon(f'nova-{name}', *uwsgi(f':{port}', setup, processes=2, threads=1), OS_NOVA_CONFIG_DIR=str(FOLDER))
    (FOLDER / 'instances').mkdir()
    (FOLDER / 'hosts').write_text(
        '127.0.0.1 localhost\n' + ''.join(f'{hypervisors.address(host)} {host}\n' for host in HOSTS))
    run('useradd', '--system', 'libvirt-qemu', check=False)  # Debian 12's libvirt needs it, and does not make it.
    hosts = []
    for host in HOSTS:
        own = FOLDER / host / 'nova.conf'
        own.write_text(f'[DEFAULT]\nhost = {host}\nmy_ip = {hypervisors.address(host)}\nstate_path = {own.parent}\n')
        hosts.append(Daemon(f'nova-{host}', 'ip', 'netns', 'exec', host, 'unshare', '--mount', '--uts',
                            _HERE / 'compute-host', host, hypervisors.address(host), *python('nova.cmd.compute'),
                            '--config-file', _NOVA, '--config-file', own))
    for daemon in hosts:
        daemon.await_ready(lambda: len(database.sql('SELECT DISTINCT resource_provider_id FROM inventories',
                                                    database='placement')) == len(HOSTS))
    run(*_MANAGE, 'cell_v2', 'discover_hosts')
    until(lambda: answers(f'http://{CONTROL}:8773'), "Nova's API is ready")
