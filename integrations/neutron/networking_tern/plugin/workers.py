"""The driver's two processes in each Neutron server. Neutron's status updates are slow, so changes have their own."""
import threading
from typing import Callable

from neutron_lib import worker
from neutron_lib.db import api as db_api
from oslo_log import log

from networking_tern import config
from networking_tern.client import Refused, Unavailable
from networking_tern.db import liveness
from networking_tern.plugin import compatibility
from networking_tern.plugin.doors import Doors
from networking_tern.plugin.status import Reporter
from networking_tern.plugin.watcher import Watcher
from networking_tern.sync.dispatcher import Dispatcher

LOG = log.getLogger(__name__)

Step = Callable[[], None]


def sending() -> list[Step]:
    return [Dispatcher(config.connect()).step]


def watching() -> list[Step]:
    tern = config.connect()
    reporter = Reporter(tern)
    watcher = Watcher(tern, reporter)
    return [reporter.step, watcher.follow, watcher.review, watcher.learn_switches, watcher.learn_uplinks,
            watcher.sweep, Doors().step]


class Worker(worker.BaseWorker):
    """Repeats each of a job's steps in a thread of its own."""

    def __init__(self, job: Callable[[], list[Step]]) -> None:
        # In 26, neutron-periodic-workers leaves out each worker that wants a process, and nothing else starts it.
        super().__init__(worker_process_count=int(compatibility.release() != '26'), desc=f'tern {job.__name__}')
        self._job = job

    def start(self) -> None:
        super().start()
        liveness.guard(db_api.CONTEXT_WRITER.get_engine())
        self._stopped = threading.Event()
        for step in self._job():
            threading.Thread(target=_repeat, args=(step, self._stopped), daemon=True).start()

    def stop(self) -> None:
        self._stopped.set()

    def wait(self) -> None:
        """Unfinished work is in the database, so the process may end at any point."""

    def reset(self) -> None:
        """No option can change while Neutron runs."""


def _repeat(step: Step, stopped: threading.Event) -> None:
    while not stopped.is_set():
        try:
            step()
        except (Unavailable, Refused) as error:
            LOG.warning('%s will ask Tern again: %s', step.__qualname__, error)
            stopped.wait(0.5)
        except Exception:
            LOG.exception('%s failed, and will be tried again', step.__qualname__)
            stopped.wait(1)
