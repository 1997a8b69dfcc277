"""A physical network `rack`, with uplinks on hv-1 and hv-2, and machines on its VLANs."""
import functools
import itertools

from tests.cloud import hypervisors
from tests.cloud.machines import Machine
from tests.cloud.processes import run, until

_SPARE_VLANS = itertools.count(1000)


@functools.cache
def lay(tern):
    """A second bridge on hv-2 is the physical switch."""
    hypervisors.on('hv-2', 'ovs-vsctl', 'add-br', 'br-rack', '--', 'set', 'bridge', 'br-rack', 'datapath_type=netdev')
    for host in 'hv-1', 'hv-2':
        connect(tern, host)


def connect(tern, host):
    run('ip', 'link', 'add', 'rack', 'netns', host, 'type', 'veth', 'peer', f'to-{host}', 'netns', 'hv-2')
    hypervisors.on('hv-2', 'sh', '-ec', f'ip link set to-{host} arp off up; ovs-vsctl add-port br-rack to-{host}')
    hypervisors.on(host, 'sh', '-ec', """
        ip link set rack arp off up
        ovs-vsctl add-port br-int rack -- set interface rack external_ids:iface-id=uplink/rack""")
    until(lambda: any(each['name'] == 'rack' for item in tern.call(
        'GET', f'datapaths?switch={host}&physical_networks=rack')['items'] for each in item['physical_networks']),
        f'the uplink of {host} is heard')


def say_tagged(host, label, word):
    name = hypervisors.on(host, 'ovs-vsctl', '--bare', '--columns=name', 'find', 'interface',
                          f'external_ids:iface-id={label}').stdout.strip()
    hypervisors.on(host, 'ovs-vsctl', 'set', 'interface', name, f'external_ids:tern-tagged={word}')


def machine(vlan, *addresses):
    """On the flat network if the VLAN is None."""
    made = Machine('hv-2')
    made.plug('machine', bridge='br-rack', settings=[f'tag={vlan or 0}', 'vlan_mode=access'])
    for address in addresses:
        made.run('ip', 'address', 'add', address, 'dev', 'eth0', *(['nodad'] if ':' in address else []))
    return made


def network(project, vlan, physical_network='rack', **fields):
    tag = {'provider:segmentation_id': vlan} if vlan else {}
    return project.create('network', mtu=1450, **fields, **tag, **{
        'provider:network_type': 'vlan' if vlan else 'flat', 'provider:physical_network': physical_network})


def subnet(test, **fields):
    """10.0.0.0/24, on a VLAN of the test's project."""
    lay(test.tern)
    return test.project.create('subnet', network_id=network(test.project, next(_SPARE_VLANS))['id'], ip_version=4,
                               cidr='10.0.0.0/24', **fields)
