"""Keystone, which only tempest and the stock clients need."""
import uuid

import requests

from tests.cloud import database
from tests.cloud.hypervisors import CONTROL
from tests.cloud.processes import FOLDER, PATIENCE, Daemon, answers, run, uwsgi

URL = f'http://{CONTROL}:5000/v3'
PASSWORD = uuid.uuid4().hex
# How one service's configuration lets it call another.
LOGIN = (f'auth_type = password\nauth_url = {URL}\nusername = admin\npassword = {PASSWORD}\nproject_name = admin\n'
         'user_domain_id = default\nproject_domain_id = default\nregion_name = RegionOne\n')


def start(**endpoints):
    database.create('keystone')
    settings = FOLDER / 'keystone.conf'
    settings.write_text(
        f"[DEFAULT]\ntransport_url = fake:/\n[database]\nconnection = {database.url('keystone')}\n"
        '[identity]\npassword_hash_rounds = 4\n[token]\nexpiration = 36000\n'
        '[cache]\nenabled = true\nbackend = dogpile.cache.memory_pickle\n'
        + ''.join(f'[{section}]\nkey_repository = {FOLDER}/keys\n'
                  for section in ('fernet_tokens', 'fernet_receipts', 'credential')))
    manage = ['keystone-manage', '--config-file', settings]
    run(*manage, 'db_sync')
    run(*manage, 'fernet_setup', '--keystone-user', 'root', '--keystone-group', 'root')
    run(*manage, 'bootstrap', '--bootstrap-password', PASSWORD, '--bootstrap-region-id', 'RegionOne',
        '--bootstrap-public-url', URL, '--bootstrap-admin-url', URL, '--bootstrap-internal-url', URL)
    setup = 'from keystone.server import wsgi; application = wsgi.initialize_public_application()'
    Daemon('keystone', *uwsgi(':5000', setup), OS_KEYSTONE_CONFIG_FILES=str(settings)).await_ready(lambda: answers(URL))
    admin = describe(token())
    for role in _call('GET', 'roles?name=service').json()['roles']:  # Later releases let only a service bind a port.
        _call('PUT', f"projects/{admin['project']['id']}/users/{admin['user']['id']}/roles/{role['id']}")
    for kind, url in endpoints.items():
        service = _call('POST', 'services', service={'type': kind, 'name': kind})
        _call('POST', 'endpoints', endpoint={'service_id': service.json()['service']['id'], 'url': url,
                                             'interface': 'public', 'region_id': 'RegionOne'})


def credentials(project_id):
    return {'OS_AUTH_URL': URL, 'OS_USERNAME': 'admin', 'OS_PASSWORD': PASSWORD, 'OS_PROJECT_ID': project_id,
            'OS_USER_DOMAIN_ID': 'default', 'OS_REGION_NAME': 'RegionOne'}


def token(project='admin'):
    domain = {'domain': {'id': 'default'}}
    identity = {'methods': ['password'], 'password': {'user': {'name': 'admin', 'password': PASSWORD, **domain}}}
    request = {'auth': {'identity': identity, 'scope': {'project': {'name': project, **domain}}}}
    return requests.post(URL + '/auth/tokens', json=request, timeout=PATIENCE).headers['X-Subject-Token']


def new_project():
    """Returns its id, and an administrator's token for it."""
    project = _call('POST', 'projects', project={'name': uuid.uuid4().hex}).json()['project']
    admin = describe(token())
    for role in admin['roles']:
        _call('PUT', f"projects/{project['id']}/users/{admin['user']['id']}/roles/{role['id']}")
    return project['id'], token(project['name'])


def describe(subject):
    headers = {'X-Auth-Token': subject, 'X-Subject-Token': subject}
    return requests.get(URL + '/auth/tokens', headers=headers, timeout=PATIENCE).json()['token']


def _call(method, path, **body):
    answer = requests.request(method, f'{URL}/{path}', json=body, headers={'X-Auth-Token': token()}, timeout=PATIENCE)
    answer.raise_for_status()
    return answer
