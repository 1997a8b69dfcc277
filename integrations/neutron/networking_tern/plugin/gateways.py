"""Keeps in Neutron's database what Tern hears of the gateways' uplinks, and marks what depends on that."""
from oslo_log import log

from networking_tern import model
from networking_tern.client import Tern
from networking_tern.db import marks, snapshot
from networking_tern.db.marks import Mark, Stage
from networking_tern.db.snapshot import Snapshot
from networking_tern.model import Fields, Key
from networking_tern.translate import uplinks
from networking_tern.translate.uplinks import Uplink

LOG = log.getLogger(__name__)


def learn(tern: Tern) -> None:
    with snapshot.transaction() as db:
        switches = {switch for known in _known(db).values() for switch in known}
    heard = {item['switch']: item for switch in switches for item in tern.items('/datapaths', switch=switch)}
    with snapshot.transaction() as db:
        for network_id, known in _known(db).items():
            for switch in sorted(known.keys() & heard.keys()):
                _record(db, network_id, switch, known[switch], _uplink(heard[switch], network_id, known[switch]))


def _known(db: Snapshot) -> dict[str, dict[str, Uplink]]:
    networks = db.column('SELECT network_id FROM externalnetworks ORDER BY network_id')
    for table in 'tern_uplinks', 'networksegments':
        db.rows_of(table, 'network_id', networks)
    return {network_id: uplinks.of(db, network_id) for network_id in networks}


def _uplink(switch: Fields, network_id: str, before: Uplink) -> Uplink:
    if 'uplinks' not in switch:  # Release 0.7.0 does not tell, so only a plain uplink that is known counts against it.
        return before if before.linked else Uplink(linked=True, tagged=True)
    found = next((each for each in switch['uplinks'] if each['external_network'] == network_id), None)
    return Uplink(linked=True, tagged=not found['plain']) if found else before._replace(linked=False)


def _record(db: Snapshot, network_id: str, switch: str, before: Uplink, now: Uplink) -> None:
    if now == before:
        return
    db.execute('REPLACE INTO tern_uplinks VALUES (:network, :switch, :linked, :tagged)',
               network=network_id, switch=switch.encode(), **now._asdict())
    if not now.linked:
        LOG.warning('Gateway %s has no working uplink to external network %s', switch, network_id)
    floating = db.column('SELECT id FROM floatingips WHERE floating_network_id = :network', network=network_id)
    marks.add(db, (Mark(Stage.REPORT, marks.ANY_PROJECT, Key(model.FLOATING_IP, name)) for name in floating))
    if uplinks.vlan(db, network_id):
        routers = db.column('SELECT r.id FROM routers r JOIN ports p ON p.id = r.gw_port_id '
                            'WHERE p.network_id = :network', network=network_id)
        marks.add(db, (Mark(Stage.SEND, marks.ANY_PROJECT, key) for key in (
            Key(model.EXTERNAL_NETWORK, network_id), *(Key(model.ROUTER, name) for name in routers))))
