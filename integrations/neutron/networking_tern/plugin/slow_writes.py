"""A silent server keeps its requests' locks. A status that waits for one must hold up no other."""
import concurrent.futures
from typing import Callable

from oslo_log import log

from networking_tern.model import Key

LOG = log.getLogger(__name__)

_PATIENCE_SECONDS = 1
# Each takes one of Neutron's connections to the database, of which a process has 55 by default.
_AT_ONCE = 32


class SlowWrites:
    def __init__(self) -> None:
        self._threads = concurrent.futures.ThreadPoolExecutor(_AT_ONCE)
        self._going: dict[Key, concurrent.futures.Future[None]] = {}

    def in_time(self, key: Key, write: Callable[[], None]) -> bool:
        """If not, the write goes on by itself, and may fail. Look at its resource again once it has ended."""
        going = self._threads.submit(write)
        if concurrent.futures.wait([going], _PATIENCE_SECONDS).done:
            going.result()
            return True
        LOG.warning('The status of %s %s waits for the database. Others go on.', *key)
        self._going[key] = going
        return False

    def has(self, key: Key) -> bool:
        self._going = {other: going for other, going in self._going.items() if not going.done()}
        return key in self._going
