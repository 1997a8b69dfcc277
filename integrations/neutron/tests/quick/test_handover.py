"""tern-attach on a bridge that looks as OVN leaves one. tests.ovn does this with the real thing."""
import itertools

from tests.cloud import hypervisors
from tests.cloud.processes import FOLDER, run, until
from tests.cloud.stack import CloudTest
from tests.cloud.tern import TERN_DIR

_numbers = itertools.count(4)
LEFT_BY_OVN = '''
    ovs-vsctl add-br br-int -- set bridge br-int datapath_type=netdev fail_mode=secure external_ids:ct-zone-a=1 \
        -- add-br br-ex -- set bridge br-ex datapath_type=netdev \
        -- set open_vswitch . external_ids:ovn-remote='"ssl:192.0.2.1:6642,ssl:192.0.2.2:6642"' \
        -- set-ssl "/etc/ovn/a key" /etc/ovn/pem /etc/ovn/ca \
        -- add-port br-int ovn-a-0 external_ids:ovn-chassis-id=a \
        -- set interface ovn-a-0 type=geneve options:remote_ip=198.18.2.9 options:key=flow \
        -- add-port br-int patch-in external_ids:ovn-localnet-port=a \
        -- set interface patch-in type=patch options:peer=patch-out \
        -- add-port br-ex patch-out external_ids:ovn-localnet-port=a \
        -- set interface patch-out type=patch options:peer=patch-in \
        -- add-port br-int guest -- set interface guest type=tap external_ids:iface-id=a external_ids:ovn-installed=true
    ip link set guest up
    ovs-ofctl add-tlv-map br-int '{class=0x102,type=0x80,len=4}->tun_metadata0'
    ovs-ofctl add-flow br-int table=65,tun_metadata0=1,actions=guest
    ip address add 10.0.0.2/24 dev guest
    ip neighbour add 10.0.0.1 dev guest lladdr fa:16:3e:00:00:01 nud reachable'''
ANNOUNCEMENT = 'ffffffffffff027472000000080600010800060400010274720000000a0000010000000000000a000001'


class HandoverTest(CloudTest):
    def shell(self, script):
        return hypervisors.on(self.host, 'sh', '-ec', script).stdout

    def attach(self, *options):
        return hypervisors.on(self.host, hypervisors.ATTACH, *options, check=False)

    def test_there_and_back(self):
        number, shell = next(_numbers), self.shell
        self.host = f'former-{number}'
        hypervisors.start(self.host, number)
        shell(LEFT_BY_OVN)
        run(hypervisors.ATTACH.with_name('tern'), 'certs', '--cluster', TERN_DIR / 'deployment.json', '--switch',
            self.host)
        options = '--name', self.host, '--tls', TERN_DIR / 'tls', '--datapath-id', '0' * 15 + '4'
        ovns = 'ovs-vsctl get-ssl -- get open_vswitch . external_ids'
        before, announcements = shell(ovns), FOLDER / 'announcements'

        announcements.write_text('Traceback (most recent call last):\n')
        self.assertIn('Nothing was changed', self.attach(*options, '--replace', '--announce', announcements).stderr)
        self.assertIn("not Tern's", self.attach('--remove').stderr)
        self.assertEqual(before, shell(ovns))

        announcements.write_text(f'elsewhere {ANNOUNCEMENT}\r\na {ANNOUNCEMENT}\r\n')
        done = self.attach(*options, '--replace', '--announce', announcements)
        self.assertEqual(0, done.returncode, done.stderr)
        self.assertNotRegex(shell('ovs-vsctl list bridge -- list interface; ovs-ofctl dump-flows br-int table=65; '
                                  'ovs-ofctl dump-tlv-map br-int'), 'ovn-|patch-|ct-zone|tun_metadata0')
        until(lambda: '02:74:72:00:00:00' in shell('ip neighbour show 10.0.0.1'), 'the guest knows the new MAC')
        self.assertEqual(0, self.attach(*options).returncode, 'an upgrade needs no --replace')

        done = self.attach('--remove')
        self.assertEqual(0, done.returncode, done.stderr)
        self.assertEqual(before, shell(ovns))
        self.assertEqual('guest\n[]\n', shell(
            'ovs-vsctl list-ports br-int -- get-controller br-int -- get bridge br-int flood_vlans; '
            'ovs-ofctl --no-stats dump-flows br-int; ovs-ofctl show br-int | grep NO_FLOOD || true'))
        self.assertNotIn('"java"', shell('ss -Hxp'))
