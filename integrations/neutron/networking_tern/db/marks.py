"""The driver's unfinished work. A mark says where to look, and never what to write.

Marks are only inserted, and deleted by id by someone who has read them. So none is lost to a race, and Neutron's
transactions share no row on their account.
"""
import enum
from typing import Iterable, NamedTuple

import sqlalchemy as sa

from networking_tern.db.snapshot import Snapshot
from networking_tern.model import Key

_TABLE = sa.table('tern_marks', *map(sa.column, ('id', 'stage', 'project', 'kind', 'name', 'reason')))

# In place of a project, for a resource that several tenants may hold.
ANY_PROJECT = ''
# The reason of a mark to send that must not lead to any deletion.
SPARING = 'sparing'


class Stage(enum.Enum):
    SEND = 'send'  # Neutron has changed it
    REFUSED = 'refused'  # Tern does not hold it as Neutron does
    REPORT = 'report'  # its status in Neutron may be out of date
    DELETED = 'deleted'  # Neutron has deleted this group or router, of which a tenant may still have a copy


class Mark(NamedTuple):
    stage: Stage
    project: str
    key: Key
    reason: str = ''
    id: int = 0


def add(db: Snapshot, marks: Iterable[Mark]) -> None:
    rows = [{'stage': mark.stage.value, 'project': mark.project, 'reason': mark.reason, **mark.key._asdict()}
            for mark in marks]
    if rows:
        db.connection.execute(_TABLE.insert(), rows)


def remove(db: Snapshot, marks: Iterable[Mark]) -> None:
    # One by one, since MariaDB would scan for a list, and wait for each open transaction that has added a mark.
    ids = [{'mark': number} for number in sorted({mark.id for mark in marks})]
    if ids:
        db.connection.execute(_TABLE.delete().where(_TABLE.c.id == sa.bindparam('mark')), ids)


def oldest(db: Snapshot, stage: Stage, project: str | None = None, limit: int | None = None) -> list[Mark]:
    query = _TABLE.select().where(_TABLE.c.stage == stage.value).order_by(_TABLE.c.id).limit(limit)
    if project is not None:
        query = query.where(_TABLE.c.project == project, sa.func.binary(_TABLE.c.project) == project)
    return [Mark(stage, row.project, Key(row.kind, row.name), row.reason, row.id)
            for row in db.connection.execute(query)]


def projects(db: Snapshot) -> dict[Stage, dict[str, tuple[int, int]]]:
    """Those with a mark at each stage, the longest waiting first, with the ids of their first and last."""
    rows = db.query('SELECT stage, project, MIN(id) AS oldest, MAX(id) AS newest FROM tern_marks '
                    'GROUP BY stage, project, BINARY project ORDER BY oldest')
    return {stage: {row.project: (row.oldest, row.newest) for row in rows if row.stage == stage.value}
            for stage in Stage}


def forget_deletions(db: Snapshot) -> None:
    """Drops those that no earlier change can still need."""
    pending = oldest(db, Stage.SEND, limit=1)
    remove(db, (mark for mark in oldest(db, Stage.DELETED) if not pending or mark.id < pending[0].id))


def is_refused(db: Snapshot, project: str, key: Key) -> bool:
    return bool(db.query(
        'SELECT 1 FROM tern_marks WHERE stage = :stage AND project = :project AND kind = :kind AND name = :name',
        stage=Stage.REFUSED.value, project=project, **key._asdict()))
