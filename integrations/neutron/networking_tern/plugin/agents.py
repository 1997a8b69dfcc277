"""Shows each switch as one of Neutron's agents, whose heart beats while Tern hears its agent."""
import datetime
import uuid

from networking_tern.client import Tern
from networking_tern.db import snapshot

_TYPE = 'Tern agent'
_NEVER = datetime.datetime(1970, 1, 1)


def report(tern: Tern, heard: set[str]) -> None:
    """Neutron's own method would take a transaction for each."""
    hosts = {_id(item['name']): item['name'] for item in tern.items('/switches')}
    with snapshot.transaction() as db:
        known = set(db.column('SELECT id FROM agents WHERE agent_type = :type', type=_TYPE))
        db.execute('DELETE FROM agents WHERE id IN :keys', keys=sorted(known - hosts.keys()))
        for name in sorted(hosts.keys() - known):
            db.execute('INSERT IGNORE INTO agents (id, agent_type, `binary`, topic, host, created_at, started_at, '
                       "heartbeat_timestamp, configurations) VALUES (:id, :type, 'tern-agent', 'N/A', :host, "
                       "UTC_TIMESTAMP(), UTC_TIMESTAMP(), :never, '{}')",
                       id=name, type=_TYPE, host=hosts[name], never=_NEVER)
        db.execute('UPDATE agents SET heartbeat_timestamp = UTC_TIMESTAMP() WHERE id IN :keys',
                   keys=sorted(map(_id, heard)))


def _id(switch: str) -> str:
    return str(uuid.uuid5(uuid.NAMESPACE_URL, f'urn:tern:switch:{switch}'))
