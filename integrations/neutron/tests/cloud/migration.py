"""A live migration, in the steps that Nova and QEMU take."""
import sys

from tests.cloud.machines import Machine
from tests.cloud.processes import until

_ANNOUNCE = '''
import socket
link = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
link.bind(('eth0', 0))
mac = link.getsockname()[4]
link.send(6 * b'\\xff' + mac + bytes.fromhex('8035 0001 0800 06 04 0003') + 2 * (mac + bytes(4)) + bytes(18))
'''


class Migration:
    def __init__(self, tern, project, guest, switch):
        self._tern, self._project, self._guest, self._switch = tern, project, guest, switch
        self._bindings = f"ports/{guest.port['id']}/bindings"

    def prepare(self):
        self._cursor = self._tern.call('GET', 'events')['cursor']
        self._project.call('POST', self._bindings, {'binding': {'host': self._switch}})
        self._project.update('port', self._guest.port, **{'binding:profile': {'migrating_to': self._switch}})

    def move(self):
        """Returns the guest's new self. The waits stand for the seconds in which QEMU copies memory."""
        port = self._guest.port
        until(lambda: self._held().get('migrating_to') == self._switch, 'Tern knows the destination')
        revision = self._held()['revision']
        until(lambda: revision in self._newly_installed(), 'the switches know it')
        arrived = Machine(self._switch)
        arrived.port, arrived.ip = port, self._guest.ip
        arrived.plug(port['id'], port['mac_address'])
        arrived.run('ip', 'address', 'add', arrived.ip + '/24', 'dev', 'eth0')
        arrived.run(sys.executable, '-c', _ANNOUNCE)
        self._guest.destroy()
        return arrived

    def finish(self):
        self._project.call('PUT', f'{self._bindings}/{self._switch}/activate')
        self._project.call('DELETE', f'{self._bindings}/{self._guest.switch}')

    def abandon(self):
        self._project.update('port', self._guest.port, **{'binding:profile': {}})
        self._project.call('DELETE', f'{self._bindings}/{self._switch}')

    def _newly_installed(self):
        page = self._tern.call('GET', 'events?wait=1s&cursor=' + self._cursor)
        self._cursor = page['cursor']
        return [event.get('revision') for event in page['events'] if event['installed']]

    def _held(self):
        return self._tern.get(self._project, 'ports', self._guest.port)
