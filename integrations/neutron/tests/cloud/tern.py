"""A Tern cluster with TLS and three real switches. It is read without the driver's client."""
import contextlib
import json
import uuid

import requests

from tests.cloud import hypervisors
from tests.cloud.processes import DRIVER, FOLDER, PATIENCE, run, until

TERN_DIR = FOLDER / 'tern'


class Cluster:
    def __init__(self):
        self.command('up', '--small', '--tls', '--switches', 0, '--logical', 1, '--chassis', 1, '--inputs', 3)
        description = self._description()
        self.urls, self.ca, self._token = description['api'], description['ca'], description['token']
        self._session = requests.Session()
        self.call('POST', 'changes', {'ops': list(map(hypervisors.registration, hypervisors.NAMES))})

    @staticmethod
    def command(*arguments):
        return run(DRIVER / '../../target/tern/bin/tern', *arguments, '--dir', TERN_DIR).stdout

    @staticmethod
    def _description():
        return json.loads((TERN_DIR / 'cluster.json').read_text())

    def call(self, method, path, body=None):
        """Returns None for a 404."""
        headers = {'Authorization': 'Bearer ' + self._token}
        if method != 'GET':
            headers['Idempotency-Key'] = uuid.uuid4().hex

        def verdict():
            for url in self.urls:
                with contextlib.suppress(requests.ConnectionError):
                    answer = self._session.request(
                        method, f'{url}/v1/{path}', json=body, headers=headers, verify=self.ca, timeout=PATIENCE)
                    if answer.status_code not in (429, 503, 504):
                        return [answer]

        answer, = until(verdict, 'Tern answers')
        assert answer.ok or (answer.status_code == 404 and method == 'GET'), answer.text
        return answer.json() if answer.ok else None

    def get(self, project, kinds, resource):
        return self.call('GET', f"tenants/{project.id}/{kinds}/{resource['id']}") or {}

    def items(self, project, kinds):
        found, page = {}, {'next': ''}
        while 'next' in page:
            page = self.call('GET', f"tenants/{project.id}/{kinds}?limit=1000&after={page['next']}") or {'items': []}
            found |= {item['name']: item for item in page['items']}
        return found
