"""Keeps a server and the database from waiting for ever when the other's machine goes silent."""
import socket
from typing import Any

from sqlalchemy import event, pool

# A database that has come back answers a probe with a reset, and one that stays away is given up after 10 s.
_PROBES = {socket.TCP_KEEPIDLE: 1, socket.TCP_KEEPINTVL: 1,
           socket.TCP_USER_TIMEOUT: 10_000}  # type: ignore[attr-defined]
_IDLE = 'idle_write_transaction_timeout'
_SETTINGS = {
    # For what no probe reaches: the greeting, and a database behind a proxy. A wait for a lock ends sooner.
    'read_timeout': 60,
    # Or a server that stops while it removes marks would hold up all others. Only MariaDB reads this.
    'init_command': f'/*M! SET SESSION {_IDLE} = 3 */',
}


def guard(engine: Any) -> None:
    event.listen(engine, 'do_connect', _connecting)
    event.listen(engine, 'connect', _connected)
    engine.dispose()


def limit_idling(connection: Any) -> None:
    """For the end of a request's transaction. Its locks then also cover gaps, into which other projects insert."""
    if not connection.info.get(_IDLE):
        connection.exec_driver_sql(f'/*M! SET @tern_idle = @@{_IDLE}, SESSION {_IDLE} = 3 */')
        connection.info[_IDLE] = True


@event.listens_for(pool.Pool, 'reset')
def _returned(connection: Any, record: Any) -> None:
    if record and record.info.pop(_IDLE, False):
        connection.cursor().execute(f'/*M! SET SESSION {_IDLE} = @tern_idle */')


def _connecting(dialect: Any, record: Any, arguments: Any, settings: dict[str, object]) -> None:
    settings.update(_SETTINGS)


def _connected(connection: Any, record: Any) -> None:
    if connection._sock.family != socket.AF_UNIX:
        for option, value in _PROBES.items():
            connection._sock.setsockopt(socket.IPPROTO_TCP, option, value)
