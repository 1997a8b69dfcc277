"""Hypervisors that are network namespaces, each with its own Open vSwitch."""
import concurrent.futures
import os

from tests.cloud.processes import DRIVER, FOLDER, run, until

_CONTROL, _UNDERLAY = '198.18.1', '198.18.2'


def start(count):
    """Returns the operations that register them with Tern."""
    for bridge in 'control', 'underlay':
        run('ip', 'link', 'add', bridge, 'address', '02:00:00:00:01:00', 'up', 'type', 'bridge')
    run('ip', 'address', 'add', f'{_CONTROL}.254/24', 'dev', 'control')
    (FOLDER / 'metadata-secret').write_text('shared with Nova')
    with concurrent.futures.ThreadPoolExecutor() as pool:
        return list(pool.map(_start_one, range(count)))


def on(name, *command, **options):
    folders = {f'OVS_{kind}DIR': str(FOLDER / name) for kind in ('RUN', 'DB', 'LOG')}
    return run('ip', 'netns', 'exec', name, *command, env={**os.environ, **folders}, **options)


def _start_one(number):
    name, host = f'hv-{number}', number + 1
    (FOLDER / name).mkdir()
    run('ip', 'netns', 'add', name)
    for bridge in 'control', 'underlay':
        run('ip', 'link', 'add', f'{bridge}{number}', 'up', 'master', bridge, 'type', 'veth', 'peer', bridge,
            'netns', name)
    on(name, 'sh', '-ec', f'''
        ovsdb-tool create
        ovsdb-server --remote=punix:db.sock --pidfile --detach
        ovs-vsctl --no-wait init -- set Open_vSwitch . other_config:n-handler-threads=1 \
            other_config:n-revalidator-threads=1
        ovs-vswitchd --disable-system-route --log-file --pidfile --detach
        ovs-vsctl add-br br-phy -- add-port br-phy underlay -- set bridge br-phy datapath_type=netdev
        ip address add {_CONTROL}.{host}/24 dev control
        ip address add {_UNDERLAY}.{host}/24 dev br-phy
        ip link set underlay arp off up
        for device in lo control br-phy; do ip link set $device up; done''')
    until(lambda: not on(name, 'ovs-appctl', 'ovs/route/add', f'{_UNDERLAY}.0/24', 'br-phy', check=False).returncode,
          f'{name} has its route')
    datapath = f'{host:016x}'
    on(name, DRIVER / '../../target/tern/bin/tern-attach', '--no-tls', '--datapath-type', 'netdev', '--datapath-id',
       datapath, '--metadata', f'http://{_CONTROL}.254:8774', '--metadata-secret', FOLDER / 'metadata-secret')
    return {'op': 'put', 'kind': 'switch', 'name': name, 'datapath_id': datapath,
            'address': f'tcp:{_CONTROL}.{host}:6653', 'tunnel_ip': f'{_UNDERLAY}.{host}'}
