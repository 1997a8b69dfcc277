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
# MariaDB 11.6.2 made that the default. A locking read then fails for a newer row, where it used to see it.
_SEE_NEWER_ROWS = '/*M!110602 SET SESSION innodb_snapshot_isolation = OFF */'


@sa.event.listens_for(sa.pool.Pool, 'checkout')
def _taken(connection: Any, record: Any, proxy: Any) -> None:
    """For Neutron's own connections too, since its requests make such reads. It has opened some before this."""
    if _SEE_NEWER_ROWS not in record.info:
        record.info[_SEE_NEWER_ROWS] = connection.cursor().execute(_SEE_NEWER_ROWS)


@functools.cache
def _statement(sql: str) -> Any:
    return sa.text(sql).bindparams(sa.bindparam('keys', expanding=True)) if ':keys' in sql else sa.text(sql)


@functools.cache
def _row_type(columns: tuple[str, ...]) -> Any:
    return collections.namedtuple('Row', columns, rename=True)


@functools.cache
def _is_reference(column: str) -> bool:
    return column.endswith('_id') and column not in ('project_id', 'device_id')


def _canonical(column: str, value: Any) -> Any:
    """Neutron saves a reference as it was typed, and the database lets an id in capitals pass."""
    return value.lower() if isinstance(value, str) and _is_reference(column) else value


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
        return self.connection.execute(_statement(sql), parameters)

    def query(self, sql: str, **parameters: object) -> list[Row]:
        result = self.execute(sql + ' LOCK IN SHARE MODE' if self._locking else sql, **parameters)
        columns = tuple(result.keys())
        return [_row_type(columns)(*map(_canonical, columns, row)) for row in result]

    def column(self, sql: str, **parameters: object) -> list[str]:
        return [row[0] for row in self.query(sql, **parameters)]

    def projects(self) -> set[str]:
        """Those that own a network, and so have a tenant."""
        return set(self.column('SELECT project_id FROM networks'))

    def has_networks(self, project: str) -> bool:
        return bool(self.query('SELECT 1 FROM networks WHERE project_id = BINARY :project LIMIT 1', project=project))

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
