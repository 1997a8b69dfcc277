"""Hypervisors that are network namespaces, each with its own Open vSwitch."""
import concurrent.futures
import os

from tests.cloud.processes import DRIVER, FOLDER, run, until

_CONTROL, _UNDERLAY = '198.18.1', '198.18.2'
NAMES = 'hv-0', 'hv-1', 'hv-2'
CONTROL = f'{_CONTROL}.254'
SECRET = FOLDER / 'metadata-secret'
ATTACH = DRIVER / '../../target/tern/bin/tern-attach'


def lay_networks():
    for bridge in 'control', 'underlay':
        run('ip', 'link', 'add', bridge, 'address', '02:00:00:00:01:00', 'up', 'type', 'bridge')
    run('ip', 'address', 'add', f'{CONTROL}/24', 'dev', 'control')
    SECRET.write_text('shared with Nova')


def on_each(action):
    """All at once."""
    with concurrent.futures.ThreadPoolExecutor() as pool:
        return list(pool.map(action, NAMES))


def address(name):
    return f'{_CONTROL}.{_number(name)}'


def registration(name):
    return {'op': 'put', 'kind': 'switch', 'name': name, 'datapath_id': f'{_number(name):016x}',
            'address': f'tcp:{address(name)}:6653', 'tunnel_ip': f'{_UNDERLAY}.{_number(name)}'}


def options(name):
    """For tern-attach."""
    return ('--no-tls', '--datapath-type', 'netdev', '--datapath-id', registration(name)['datapath_id'],
            '--metadata', f'http://{CONTROL}:8774', '--metadata-secret', SECRET)


def _number(name):
    return NAMES.index(name) + 1


def on(name, *command, **options):
    folders = {f'OVS_{kind}DIR': str(FOLDER / name) for kind in ('RUN', 'DB', 'LOG')}
    return run('ip', 'netns', 'exec', name, *command, env={**os.environ, **folders}, **options)


def start(name, number=None, system_routes=False):
    """One that is not among NAMES needs a number."""
    host = number or _number(name)
    (FOLDER / name).mkdir()
    run('ip', 'netns', 'add', name)
    for bridge in 'control', 'underlay':
        run('ip', 'link', 'add', f'{bridge}{host - 1}', 'up', 'master', bridge, 'type', 'veth', 'peer', bridge,
            'netns', name)
    on(name, 'sh', '-ec', f'''
        ovsdb-tool create
        ovsdb-server --remote=punix:db.sock --pidfile --detach
        ovs-vsctl --no-wait init -- set Open_vSwitch . other_config:n-handler-threads=1 \
            other_config:n-revalidator-threads=1
        ovs-vswitchd {'' if system_routes else '--disable-system-route'} --log-file --pidfile --detach
        ovs-vsctl add-br br-phy -- add-port br-phy underlay -- set bridge br-phy datapath_type=netdev
        ip address add {_CONTROL}.{host}/24 dev control
        ip address add {_UNDERLAY}.{host}/24 dev br-phy
        ip link set underlay arp off up
        for device in lo control br-phy; do ip link set $device up; done''')
    until(lambda: not on(name, 'ovs-appctl', 'ovs/route/add', f'{_UNDERLAY}.0/24', 'br-phy', check=False).returncode,
          f'{name} has its route')
