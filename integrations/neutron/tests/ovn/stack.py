"""The cloud with real Nova, on ML2/OVN. Tern runs beside it, and has been told only of its hosts."""
import uuid

from tests.cloud import hypervisors
from tests.cloud.processes import FOLDER, Daemon, run
from tests.nova.stack import NovaStack

TERN_CONF, OVN_CONF = FOLDER / 'tern.conf', FOLDER / 'ovn.conf'
START_CONTROLLER = 'OVN_RUNDIR=$OVS_RUNDIR ovn-controller --log-file="$OVS_LOGDIR/ovn.log" --pidfile --detach'
STOP_CONTROLLER = '''
    OVN_RUNDIR=$OVS_RUNDIR ovn-appctl -t ovn-controller exit
    while [ -e "$OVS_RUNDIR/ovn-controller.pid" ]; do sleep 0.05; done'''


class OvnStack(NovaStack):
    migration_options = '--subproject', 'neutron'

    def __init__(self):
        for name in 'nb', 'sb':
            run('ovsdb-tool', 'create', FOLDER / f'{name}.db', f'/usr/share/ovn/ovn-{name}.ovsschema')
            Daemon(f'ovn-{name}', 'ovsdb-server', f'{name}.db', f'--remote=punix:{FOLDER}/{name}.sock',
                   '--unixctl=none').await_ready((FOLDER / f'{name}.sock').exists)
        Daemon('ovn-northd', 'ovn-northd', f'--ovnnb-db=unix:{FOLDER}/nb.sock', f'--ovnsb-db=unix:{FOLDER}/sb.sock',
               OVN_RUNDIR=str(FOLDER))
        super().__init__()

    def start_switch(self, name):
        hypervisors.start(name, system_routes=True)  # OVN's tunnels name their own address, which only those have.
        settings = {'system-id': uuid.uuid4(), 'hostname': name, 'ovn-remote': f'unix:{FOLDER}/sb.sock',
                    'ovn-encap-type': 'geneve', 'ovn-encap-ip': hypervisors.registration(name)['tunnel_ip'],
                    'ovn-bridge-datapath-type': 'netdev'}
        if name == 'hv-2':
            hypervisors.on(name, 'ovs-vsctl', 'add-br', 'br-ex', '--', 'set', 'bridge', 'br-ex', 'datapath_type=netdev')
            settings |= {'ovn-cms-options': 'enable-chassis-as-gw', 'ovn-bridge-mappings': 'public:br-ex'}
        hypervisors.on(name, 'ovs-vsctl', 'set', 'open_vswitch', '.',
                       *(f'external_ids:{key}="{value}"' for key, value in settings.items()))
        hypervisors.on(name, 'sh', '-ec', START_CONTROLLER)

    def start_neutron(self):
        self.neutron.configure(max_header_size=38)
        TERN_CONF.write_text(self.neutron.settings.read_text())
        self.neutron.configure(mechanism_drivers='ovn', service_plugins='ovn-router,qos,port_forwarding,trunk,log')
        OVN_CONF.write_text(
            f'{self.neutron.settings.read_text()}\n[ovn]\novn_nb_connection = unix:{FOLDER}/nb.sock\n'
            f'ovn_sb_connection = unix:{FOLDER}/sb.sock\novn_metadata_enabled = true\n')
        self.start_neutron_with(OVN_CONF)

    def start_neutron_with(self, settings):
        self.neutron.settings = settings
        self.neutron.start(with_driver=settings == TERN_CONF)

    def plug_outside(self):
        self.outside.plug('outside', bridge='br-ex')
