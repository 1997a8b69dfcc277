"""A user of Neutron's API."""
import uuid

import requests

from tests.cloud import keystone
from tests.cloud.processes import LONG_RUN, PATIENCE, until

PORT = 9696


class Rejected(Exception):
    def __init__(self, answer):
        super().__init__(f'{answer.status_code} {answer.text}')
        self.status = answer.status_code


def _path(kind):
    return {'rbac_policy': 'rbac-policies', 'policy': 'qos/policies'}.get(kind, kind.replace('_', '-') + 's')


def ip_of(port, version=4):
    return next((ip for each in port['fixed_ips'] if (':' in (ip := each['ip_address'])) == (version == 6)), None)


class Project:
    """An administrator in a new project, unless a project and its token are given."""

    def __init__(self, project=None, token=None, port=PORT):
        if LONG_RUN and not token:
            project, token = keystone.new_project()
        self.id, self.token, self._url = project or uuid.uuid4().hex, token, f'http://127.0.0.1:{port}/v2.0/'
        self._headers = {'X-Auth-Token': token, 'X-Project-Id': self.id, 'X-User-Id': 'user',
                         'X-Roles': 'admin,member,reader,service'}

    def call(self, method, path, body=None):
        answer = requests.request(method, self._url + path, json=body, headers=self._headers, timeout=PATIENCE)
        if not answer.ok:
            raise Rejected(answer)
        return next(iter(answer.json().values())) if answer.content else None

    def create(self, kind, **fields):
        return self.call('POST', _path(kind), {kind: fields})

    def show(self, kind, resource):
        return self.call('GET', f"{_path(kind)}/{resource['id']}")

    def update(self, kind, resource, **fields):
        return self.call('PUT', f"{_path(kind)}/{resource['id']}", {kind: fields})

    def delete(self, kind, resource):
        self.call('DELETE', f"{_path(kind)}/{resource['id']}")

    def await_status(self, kind, resource, status):
        until(lambda: self.show(kind, resource)['status'] == status, f"{kind} {resource['id']} is {status}")

    def subnet(self, cidr='10.0.0.0/24', router=None, **fields):
        fields = {'ip_version': 4, 'cidr': cidr, **fields}
        subnet = self.create('subnet', network_id=self.create('network')['id'], **fields)
        if router:
            self.attach(router, subnet_id=subnet['id'])
        return subnet

    def subnet6(self, beside, mode='slaac', **fields):
        return self.create('subnet', network_id=beside['network_id'], ip_version=6, ipv6_ra_mode=mode,
                           ipv6_address_mode=mode, **fields)

    def attach(self, router, **interface):
        self.call('PUT', f"routers/{router['id']}/add_router_interface", interface)

    def detach(self, router, **interface):
        self.call('PUT', f"routers/{router['id']}/remove_router_interface", interface)

    def port(self, subnet, host=None, **fields):
        if host:
            fields = {'binding:host_id': host, 'device_owner': 'compute:nova', 'device_id': str(uuid.uuid4()), **fields}
        return self.create('port', network_id=subnet['network_id'], **fields)

    def group(self):
        return self.create('security_group', name='group')

    def allow(self, group, **fields):
        return self.create('security_group_rule', security_group_id=group['id'], direction='ingress', **fields)
