"""Keeps in Neutron's database what Tern hears of the gateways' uplinks, and marks what depends on that."""
from oslo_log import log

from networking_tern import model
from networking_tern.client import Refused, Tern
from networking_tern.db import marks, snapshot
from networking_tern.db.marks import Mark, Stage
from networking_tern.db.snapshot import Snapshot
from networking_tern.model import Key
from networking_tern.translate import segments, uplinks
from networking_tern.translate.uplinks import Uplink

LOG = log.getLogger(__name__)

# By the name in its label, whether each of a switch's uplinks adds no tag.
Heard = dict[str, bool]
# Release 0.7.0 does not tell.
_UNTOLD: Heard = {}


def learn(tern: Tern) -> None:
    with snapshot.transaction() as db:
        known = _known(db)
        hosts = {name: _other_hosts(db, name) - known[name].keys() for name in known}
        switches = {switch for each in (*known.values(), *hosts.values()) for switch in each}
        physical = {segment.physical_network for name in known if (segment := segments.physical(db, name))}
    heard = {switch: found for switch in switches if (found := plain_uplinks(tern, switch, physical)) is not None}
    with snapshot.transaction() as db:
        for network_id, before in _known(db).items():
            _review(db, network_id, before, {switch: heard[switch] for switch in before.keys() & heard.keys()})
    with snapshot.transaction() as db:
        for network_id, some in hosts.items():
            if some and uplinks.need_tag(db, network_id):
                _review_hosts(db, network_id, {host: heard[host] for host in some & heard.keys()})


def plain_uplinks(tern: Tern, switch: str, physical_networks: set[str]) -> Heard | None:
    """None if the switch's agent is not heard."""
    names = ','.join(sorted(filter(segments.can_label, physical_networks)))
    try:
        items = tern.items('/datapaths', switch=switch, **({'physical_networks': names} if names else {}))
    except Refused as refusal:
        if refusal.status != 400:
            raise
        return _UNTOLD  # Release 0.7.0 does not know the parameter.
    return next(({each['name']: each['plain'] for each in item['physical_networks']}
                 if 'physical_networks' in item else _UNTOLD for item in items), None)


def lack(tern: Tern, host: str, network_id: str) -> str:
    """Why a host cannot have a port on a flat or VLAN network, if that is known."""
    with snapshot.transaction() as db:
        labelling, tag = uplinks.labelling(db, network_id), uplinks.vlan(db, network_id)
    name = labelling['physical_network'] or network_id
    heard = plain_uplinks(tern, host, {name})
    if heard is None or heard is _UNTOLD:
        return ''
    if name not in heard:
        return f'it has no interface with a link that is labelled uplink/{name}'
    if tag and heard[name] != bool(labelling['vlan']):
        return f"its uplink/{name} would send the frames of VLAN {tag} {'untagged' if heard[name] else 'tagged twice'}"
    return ''


def _known(db: Snapshot) -> dict[str, dict[str, Uplink]]:
    networks = db.column('SELECT network_id FROM externalnetworks ORDER BY network_id')
    for table in 'tern_uplinks', 'networksegments':
        db.rows_of(table, 'network_id', networks)
    return {network_id: uplinks.of(db, network_id) for network_id in networks}


def _other_hosts(db: Snapshot, network_id: str) -> set[str]:
    """Those of its guests, if their uplinks must add its tag."""
    if not uplinks.need_tag(db, network_id):
        return set()
    return set(db.column('SELECT DISTINCT b.host FROM ml2_port_bindings b JOIN ports p ON p.id = b.port_id '
                         "WHERE p.network_id = :network AND b.vif_type = 'ovs'", network=network_id))


def _review_hosts(db: Snapshot, network_id: str, heard: dict[str, Heard]) -> None:
    """Notes which of those that are no gateways have a plain uplink."""
    for host, found in heard.items():
        if (plain := found.get(network_id, False)) != uplinks.would_untag(db, network_id, host):
            db.execute('REPLACE INTO tern_uplinks VALUES (:network, :host, :plain, FALSE, FALSE)',
                       network=network_id, host=host.encode(), plain=plain)
            _mark_guests(db, network_id)


def _mark_guests(db: Snapshot, network_id: str) -> None:
    marks.add(db, [Mark(Stage.SEND, marks.ANY_PROJECT, Key(model.NETWORK_PORTS, network_id))])


def _review(db: Snapshot, network_id: str, before: dict[str, Uplink], heard: dict[str, Heard]) -> None:
    """A network goes back to shared uplinks only when every gateway is heard to have none of its own. But a VLAN with
    guests does not leave them for plain ones, on which its guests would have to be disabled."""
    segment, was_shared = segments.physical(db, network_id), uplinks.are_shared(db, network_id)
    name = segment.physical_network if segment else ''
    serving = {switch for switch, found in heard.items()
               if name in found and (found[name] or not uplinks.vlan(db, network_id))}
    has_own = any(found is _UNTOLD or network_id in found for found in heard.values())
    shared = not has_own and (was_shared or (bool(serving) and heard.keys() == before.keys()))
    if has_own and uplinks.vlan(db, network_id) and segments.is_for_guests(db, network_id):
        shared = all(heard[switch] is not _UNTOLD and heard[switch].get(network_id, True) if switch in heard
                     else not before[switch].tagged for switch in before)
    if shared != was_shared:
        db.execute('DELETE FROM tern_uplinks WHERE network_id = :network', network=network_id)
        before = dict.fromkeys(before, Uplink())
    now = {switch: Uplink(linked=switch in serving) if shared else _own(found, network_id, before[switch])
           for switch, found in heard.items()}
    changed = sorted(switch for switch in now if now[switch] != before[switch])
    for switch in changed:
        db.execute('REPLACE INTO tern_uplinks VALUES (:network, :switch, :linked, :tagged, :shared)',
                   network=network_id, switch=switch.encode(), shared=shared, **now[switch]._asdict())
        if not now[switch].linked:
            LOG.warning('Gateway %s has no working uplink to external network %s', switch, network_id)
    if changed and uplinks.vlan(db, network_id) and not (shared and was_shared):
        _mark_guests(db, network_id)
    if changed:
        _mark(db, network_id, resend=shared != was_shared or bool(uplinks.vlan(db, network_id)))


def _own(heard: Heard, network_id: str, before: Uplink) -> Uplink:
    if heard is _UNTOLD:  # Only a plain uplink that is known counts against it.
        return before if before.linked else Uplink(linked=True, tagged=True)
    return Uplink(linked=True, tagged=not heard[network_id]) if network_id in heard else before._replace(linked=False)


def _mark(db: Snapshot, network_id: str, resend: bool) -> None:
    floating = db.column('SELECT id FROM floatingips WHERE floating_network_id = :network', network=network_id)
    marks.add(db, (Mark(Stage.REPORT, marks.ANY_PROJECT, Key(model.FLOATING_IP, name)) for name in floating))
    if resend:
        routers = db.column('SELECT r.id FROM routers r JOIN ports p ON p.id = r.gw_port_id '
                            'WHERE p.network_id = :network', network=network_id)
        marks.add(db, (Mark(Stage.SEND, marks.ANY_PROJECT, key) for key in (
            Key(model.EXTERNAL_NETWORK, network_id), *(Key(model.ROUTER, name) for name in routers))))
