"""Which gateways can serve an external network, by what was last heard of their uplinks.

A flat or VLAN network shares the uplinks of its physical network, and Tern tags its frames. But once a gateway has an
uplink with the network's own id, it uses only such. Tern then tags nothing, so a gateway serves a VLAN network only
once its uplink is known to do that.
"""
from typing import NamedTuple

from neutron_lib import constants

from networking_tern import config
from networking_tern.db.snapshot import Snapshot
from networking_tern.model import Fields
from networking_tern.translate import segments

_UNHEARD = b''
# A network with these fields is on no shared uplink.
OWN_SEGMENT: Fields = {'physical_network': None, 'vlan': None}


class Uplink(NamedTuple):
    linked: bool = False
    # While it has no link, this is as it was last seen.
    tagged: bool = False


def are_shared(db: Snapshot, network_id: str) -> bool:
    segment = segments.physical(db, network_id)
    return bool(segment and segments.can_label(segment.physical_network)
                and all(row.shared for row in db.rows('tern_uplinks', network_id=network_id)))


def labelling(db: Snapshot, network_id: str) -> Fields:
    if not are_shared(db, network_id):
        return dict(OWN_SEGMENT)
    return {'physical_network': segments.physical(db, network_id).physical_network, 'vlan': vlan(db, network_id)}


def of(db: Snapshot, network_id: str) -> dict[str, Uplink]:
    """One for each of the network's gateways."""
    known = {row.switch: Uplink(bool(row.linked), bool(row.tagged))
             for row in db.rows('tern_uplinks', network_id=network_id)}
    return {switch: known.get(switch.encode(), known.get(_UNHEARD, Uplink()))
            for segment in db.rows('networksegments', network_id=network_id)
            for switch in config.gateways(segment.physical_network)}


def switches(db: Snapshot, network_id: str) -> list[str]:
    """Tern wants at least one, also while no router may use the network. Best are then those that can send nothing."""
    uplinks = of(db, network_id)
    return _fit(db, network_id) or [switch for switch in uplinks if not uplinks[switch].linked] or list(uplinks)


def need_tag(db: Snapshot, network_id: str) -> bool:
    """Whether the uplinks must add the network's tag, since Tern does not."""
    return bool(vlan(db, network_id)) and not are_shared(db, network_id)


def is_barred(db: Snapshot, network_id: str) -> bool:
    return need_tag(db, network_id) and not _fit(db, network_id)


def would_untag(db: Snapshot, network_id: str, switch: str | None) -> bool:
    """Whether a guest's frames would leave that switch without their VLAN's tag."""
    return bool(switch and vlan(db, network_id)) and any(
        row.switch.decode() == switch and row.linked and not row.tagged and not row.shared
        for row in db.rows('tern_uplinks', network_id=network_id))


def leads_outside(db: Snapshot, network_id: str) -> bool:
    return any(of(db, network_id)[switch].linked for switch in _fit(db, network_id))


def fault(db: Snapshot, network_id: str) -> str:
    """Why the network does not work as it was declared, if so."""
    if not (tag := vlan(db, network_id)) or not segments.is_external(db, network_id):
        return ''
    if are_shared(db, network_id):
        label = 'uplink/' + segments.physical(db, network_id).physical_network
        return '' if leads_outside(db, network_id) else f'no gateway has an uplink for VLAN {tag}; label one {label}'
    plain = [switch for switch, uplink in of(db, network_id).items() if uplink.linked and not uplink.tagged]
    if plain:
        return (f"its uplink on {', '.join(plain)} would send the frames of VLAN {tag} untagged, so it is not used; "
                'label a VLAN device instead, or set external_ids:tern-tagged=true if something else adds the tag')
    return f'no gateway has an uplink for VLAN {tag}; label a VLAN device' if is_barred(db, network_id) else ''


def _fit(db: Snapshot, network_id: str) -> list[str]:
    needs_tag = need_tag(db, network_id)
    return [switch for switch, uplink in of(db, network_id).items() if uplink.tagged or not needs_tag]


def vlan(db: Snapshot, network_id: str) -> int | None:
    return next((segment.segmentation_id for segment in db.rows('networksegments', network_id=network_id)
                 if segment.network_type == constants.TYPE_VLAN), None)
