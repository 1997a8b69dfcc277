"""Whether the driver's migrations have run."""
from networking_tern.db import snapshot

_TABLES = {'tern_marks', 'tern_cloud', 'tern_datapaths', 'tern_virtual_ips', 'tern_uplinks'}


def require_current() -> None:
    """A server without them would fail every binding, which cuts guests off."""
    with snapshot.transaction() as db:
        missing = _TABLES - set(db.column('SHOW TABLES'))
        if not missing and 'shared' not in db.column('SHOW COLUMNS FROM tern_uplinks'):
            missing = {'tern_uplinks.shared'}
    if missing:
        raise RuntimeError(f"Neutron's database lacks {', '.join(sorted(missing))}. Run: "
                           'neutron-db-manage --subproject networking-tern upgrade heads')
