"""Reads Neutron's tables as they stood at one moment.

Neutron's own objects load a dozen joined tables for each port, which would take most of a change's time.
"""
import collections
import contextlib
import functools
from typing import Any, Iterable, Iterator

import sqlalchemy as sa
from neutron_lib.db import api as db_api

Row = Any
_ISOLATION = 'REPEATABLE READ'


@functools.cache
def _select(sql: str, locking: bool) -> Any:
    text = sa.text(sql.removeprefix('SELECT '))
    query = sa.select(text.bindparams(sa.bindparam('keys', expanding=True)) if ':keys' in sql else text)
    return query.with_for_update(read=True) if locking else query


class Snapshot:
    """Remembers what it has read, so asking twice is free.

    With `locking`, the moment is that of the transaction's commit, and not that of its start. Each read then sees
    all that others have committed, and keeps them from changing it.
    """

    def __init__(self, connection: Any, locking: bool = False) -> None:
        self.connection = connection
        self._locking = locking
        self._read: dict[tuple[str, str], dict[str, list[Row]]] = collections.defaultdict(dict)

    def rows_of(self, table: str, column: str, values: Iterable[str]) -> list[Row]:
        known = self._read[table, column]
        distinct = dict.fromkeys(values)
        missing = [value for value in distinct if value not in known]
        known.update((value, []) for value in missing)
        # MariaDB plans a longer list as a subquery.
        for start in range(0, len(missing), 500):
            for row in self.query(f'SELECT * FROM {table} WHERE {column} IN :keys', keys=missing[start:start + 500]):
                known.setdefault(getattr(row, column), []).append(row)
        return [row for value in distinct for row in known[value]]

    def rows(self, table: str, **where: str) -> list[Row]:
        (column, value), = where.items()
        return self.rows_of(table, column, [value])

    def row(self, table: str, **where: str) -> Row:
        """The one such row, or None."""
        return next(iter(self.rows(table, **where)), None)

    def execute(self, sql: str, **parameters: object) -> Any:
        return self.connection.execute(sa.text(sql), parameters)

    def query(self, sql: str, **parameters: object) -> list[Row]:
        return list(self.connection.execute(_select(sql, self._locking), parameters))

    def column(self, sql: str, **parameters: object) -> list[str]:
        return [row[0] for row in self.query(sql, **parameters)]

    def projects(self) -> set[str]:
        """Those that own a network, and so have a tenant."""
        return set(self.column('SELECT DISTINCT project_id FROM networks'))

    def has_networks(self, project: str) -> bool:
        return bool(self.query('SELECT 1 FROM networks WHERE project_id = :project LIMIT 1', project=project))

    @functools.cached_property
    def cloud(self) -> str:
        """This database's id. Another database has another, and so owns none of this one's resources."""
        only, = self.column('SELECT id FROM tern_cloud')
        return only


@contextlib.contextmanager
def transaction() -> Iterator[Snapshot]:
    """On the primary, since a replica's older state could undo a revocation."""
    with db_api.CONTEXT_WRITER.get_engine().connect() as connection:
        if connection.default_isolation_level != _ISOLATION:  # Setting it and setting it back are four round trips.
            connection = connection.execution_options(isolation_level=_ISOLATION)
        with connection.begin():
            yield Snapshot(connection)
