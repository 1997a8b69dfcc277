"""Which datapath each switch has. Nova sets the one in a binding on the bridge, so a wrong one cuts guests off.

Tern knows it only while it hears the switch's agent, so Neutron's database keeps what was last heard.
"""
from networking_tern.client import Tern
from networking_tern.db import snapshot

_DEFAULT = 'system'


def learn(tern: Tern, **only: str) -> set[str]:
    """Returns the switches whose agents are heard."""
    heard = {(item['switch'].encode(), item['type']) for item in tern.items('/datapaths', **only)}
    with snapshot.transaction() as db:
        known = set(db.query('SELECT switch, type FROM tern_datapaths WHERE switch IN :keys',
                             keys=[switch for switch, _ in heard]))
        for switch, kind in sorted(heard - known):
            db.execute('INSERT INTO tern_datapaths VALUES (:switch, :kind) ON DUPLICATE KEY UPDATE type = :kind',
                       switch=switch, kind=kind)
    return {switch.decode() for switch, _ in heard}


def of(switch: str) -> str:
    with snapshot.transaction() as db:
        return min(db.column('SELECT type FROM tern_datapaths WHERE switch = :switch', switch=switch.encode()),
                   default=_DEFAULT)
