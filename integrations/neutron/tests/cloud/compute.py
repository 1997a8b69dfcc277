"""As much of Nova as tempest's network scenarios use. A server is BusyBox and Dropbear in namespaces."""
import contextlib
import itertools
import re
import shutil
import uuid

from tests.cloud import keystone
from tests.cloud.api import Project, Rejected, ip_of
from tests.cloud.machines import LEASE, Machine
from tests.cloud.processes import FOLDER, Daemon, run, until

_IMAGE = FOLDER / 'image'
_KEYS = FOLDER / 'keypairs'
_LINKS = [{'rel': 'self', 'href': 'http://127.0.0.1/'}]
_NOT_FOUND = 404, {'itemNotFound': {'message': 'not found'}}


def _make_image():
    for folder in 'bin', 'dev', 'etc/dropbear', 'proc', 'root/.ssh', 'tmp', 'var/run':
        (_IMAGE / folder).mkdir(parents=True)
    for program in shutil.which('busybox'), shutil.which('dropbear'), LEASE, LEASE.with_name('guest-init'):
        shutil.copy(program, _IMAGE / 'bin')
        for library in re.findall(r'/\S+', run('ldd', program, check=False).stdout):
            run('cp', '--dereference', '--parents', library, _IMAGE)
    run('chroot', _IMAGE, '/bin/busybox', '--install', '-s', '/bin')
    (_IMAGE / 'etc/passwd').write_text('root:x:0:0:root:/root:/bin/sh\n')
    (_IMAGE / 'bin/sudo').write_text('#!/bin/sh\n"$@"\n')
    (_IMAGE / 'bin/sudo').chmod(0o755)


class Server:
    def __init__(self, stack, token, request, switch):
        self._stack, self._request, self._identity = stack, request, keystone.describe(token)
        self.owner = Project(self._identity['project']['id'], token)
        self.id, self.name = str(uuid.uuid4()), request['name']
        self.hostname = re.sub('[^a-z0-9]', '-', self.name.lower())[:63].strip('-')
        self._machine = Machine(switch)
        self._own_ports = set()
        self._attached = []

    def boot(self):
        for network in self._request['networks']:
            self.attach(network.get('port'), network.get('uuid'))
        root = shutil.copytree(_IMAGE, FOLDER / self.id, symlinks=True)
        if self._request.get('key_name'):
            shutil.copy(_KEYS / f"{self._request['key_name']}.pub", root / 'root/.ssh/authorized_keys')
        self.init = Daemon(self.id, 'ip', 'netns', 'exec', self._machine.namespace, 'unshare', '--mount', '--uts',
                           '--pid', '--fork', 'chroot', root, '/bin/guest-init', self.hostname)

    def attach(self, port_id, network_id):
        """Like Nova, waits for Neutron's event and not for the port's status."""
        if not port_id:
            groups = [self._group(each['name']) for each in self._request.get('security_groups') or ()]
            port_id = self.owner.port({'network_id': network_id}, **{'security_groups': groups} if groups else {})['id']
            self._own_ports.add(port_id)
        heard = self._stack.nova.plugged[port_id]
        port = self._stack.admin.update('port', {'id': port_id}, device_owner='compute:nova', device_id=self.id,
                                        dns_name=self.hostname, **{'binding:host_id': self._machine.switch})
        self._machine.plug(port_id, port['mac_address'])
        self._attached.append(port_id)
        until(lambda: self._stack.nova.plugged[port_id] > heard, 'Neutron sends network-vif-plugged')
        return port_id

    def detach(self, port_id):
        self._attached.remove(port_id)
        self._machine.unplug(port_id)
        with contextlib.suppress(Rejected):  # Some tests delete the port first.
            if port_id in self._own_ports:
                self._stack.admin.delete('port', {'id': port_id})
            else:
                self._stack.admin.update('port', {'id': port_id}, device_owner='', device_id='',
                                         **{'binding:host_id': None})

    def delete(self):
        self.init.kill()
        for port_id in list(self._attached):
            self.detach(port_id)
        self._machine.destroy()

    def interfaces(self):
        return {port['id']: {'port_id': port['id'], 'net_id': port['network_id'], 'mac_addr': port['mac_address'],
                             'port_state': port['status'], 'fixed_ips': port['fixed_ips']}
                for port in self._stack.admin.call('GET', 'ports?device_id=' + self.id)}

    def describe(self):
        addresses = {}
        for each in self.interfaces().values():
            network = self._stack.admin.show('network', {'id': each['net_id']})
            addresses.setdefault(network['name'], []).extend(
                {'addr': ip_of(each, version), 'version': version, 'OS-EXT-IPS:type': 'fixed',
                 'OS-EXT-IPS-MAC:mac_addr': each['mac_addr']} for version in (4, 6) if ip_of(each, version))
        anything, sometime = {'id': 'any', 'links': _LINKS}, '2020-01-01T00:00:00Z'
        return {'id': self.id, 'name': self.name, 'status': 'ACTIVE', 'OS-EXT-STS:task_state': None,
                'tenant_id': self.owner.id, 'user_id': self._identity['user']['id'], 'hostId': self._machine.switch,
                'addresses': addresses, 'security_groups': self._request.get('security_groups') or [],
                'key_name': self._request.get('key_name'), 'metadata': {}, 'links': _LINKS,
                'image': anything, 'flavor': anything, 'created': sometime, 'updated': sometime}

    def _group(self, name):
        own = self.owner.call('GET', f'security-groups?project_id={self.owner.id}&name={name}')
        return own[0]['id'] if own else name


class Compute:
    def __init__(self, stack):
        self._stack, self._servers, self._switches = stack, {}, itertools.cycle(['hv-0', 'hv-1'])
        _make_image()
        _KEYS.mkdir()

    def answer(self, token, method, path, body):
        match method, *path:
            case 'POST', 'os-keypairs':
                return 200, {'keypair': _keypair(**body['keypair'])}
            case 'DELETE', 'os-keypairs', _:
                return 202, None
            case 'GET', 'os-hypervisors':
                return 200, {'hypervisors': [{'id': 0, 'hypervisor_hostname': 'hv-0'}]}
            case 'GET', 'os-availability-zone':
                zone = {'zoneName': 'nova', 'zoneState': {'available': True}, 'hosts': None}
                return 200, {'availabilityZoneInfo': [zone]}
            case 'POST', 'servers':
                switch = body['server'].get('availability_zone', '').partition(':')[2] or next(self._switches)
                server = Server(self._stack, token, body['server'], switch)
                server.boot()
                self._servers[server.id] = server
                return 202, {'server': {'id': server.id, 'adminPass': '', 'links': _LINKS}}
            case 'GET', 'servers':
                project = keystone.describe(token)['project']['id']
                return 200, {'servers': [{'id': each.id, 'name': each.name, 'links': _LINKS}
                                         for each in list(self._servers.values()) if each.owner.id == project]}
            case _, 'servers', name, *rest if name in self._servers:
                return self._answer_for(self._servers[name], method, rest, body)
        return _NOT_FOUND

    def _answer_for(self, server, method, path, body):
        match method, *path:
            case ['GET']:
                return 200, {'server': server.describe()}
            case ['DELETE']:
                return 204, self._servers.pop(server.id).delete()
            case 'POST', 'action' if 'os-getConsoleOutput' in body:
                return 200, {'output': server.init.log.read_text()}
            case 'GET', 'os-interface':
                return 200, {'interfaceAttachments': list(server.interfaces().values())}
            case 'POST', 'os-interface':
                port = server.attach(*map(body['interfaceAttachment'].get, ('port_id', 'net_id')))
                return 200, {'interfaceAttachment': server.interfaces()[port]}
            case 'GET', 'os-interface', port if port in server.interfaces():
                return 200, {'interfaceAttachment': server.interfaces()[port]}
            case 'DELETE', 'os-interface', port if port in server.interfaces():
                return 202, server.detach(port)
        return _NOT_FOUND


def _keypair(name, public_key=None):
    private, public = _KEYS / name, _KEYS / f'{name}.pub'
    run('ssh-keygen', '-t', 'ecdsa', '-m', 'PEM', '-N', '', '-f', private)
    if public_key:
        public.write_text(public_key + '\n')
    return {'name': name, 'private_key': private.read_text(), 'public_key': public.read_text(), 'fingerprint': '',
            'user_id': ''}
