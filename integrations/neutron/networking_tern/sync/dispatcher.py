"""Runs a pass for each tenant that has marks, several at once, so that a slow tenant holds up no other."""
import threading
import time

from oslo_log import log

from networking_tern.client import Tern, Unavailable
from networking_tern.db import marks, snapshot
from networking_tern.db.marks import Stage
from networking_tern.sync import delivery
from networking_tern.sync.change import Overtaken

LOG = log.getLogger(__name__)

_POLL_SECONDS = 0.05
_MAX_PASSES = 8
_MAX_RETRY_SECONDS = 30
# Tern may ask one change to wait for minutes, and still let a later one pass that takes access away.
_MAX_PAUSE_SECONDS = 2


class _Retries:
    """A tenant's refusals are offered again in rounds. The longer they have stood, the longer the pause between."""

    def __init__(self) -> None:
        self._through = 0
        self._turned = self._began = self._tried = time.monotonic()

    def due_through(self, oldest: int, newest: int) -> int:
        """Takes the ids of the first and last marks. Gives the last of this round, or 0 between rounds."""
        now = time.monotonic()
        due = min(self._tried + max((self._tried - self._turned) / 10, 0.25), self._began + _MAX_RETRY_SECONDS)
        if oldest > self._through and now > due:
            self._through, self._began = newest, now
        return self._through if oldest <= self._through else 0

    def passed(self, retried: bool, turned: bool) -> None:
        if retried:
            self._tried = time.monotonic()
        if turned:
            self._turned = time.monotonic()


class Dispatcher:
    def __init__(self, tern: Tern) -> None:
        self._tern = tern
        self._running: set[str] = set()
        self._ended = threading.Event()
        self._paused_until: dict[str, float] = {}
        self._retries: dict[str, _Retries] = {}

    def step(self) -> None:
        self._ended.clear()
        skipped = self._running | {marks.ANY_PROJECT}  # A running pass may remove its marks before they are used.
        waiting = _poll()
        refused, now = waiting[Stage.REFUSED], time.monotonic()
        self._retries = {project: self._retries.get(project) or _Retries() for project in refused}
        self._paused_until = {project: end for project, end in list(self._paused_until.items()) if end > now}
        rounds = {project: last for project, ids in refused.items()
                  if project not in skipped and (last := self._retries[project].due_through(*ids))}
        for project, retry_through in (dict.fromkeys(waiting[Stage.SEND], 0) | rounds).items():
            if len(self._running) < _MAX_PASSES and project not in skipped and project not in self._paused_until:
                self._running.add(project)
                threading.Thread(target=self._run, args=(project, retry_through), daemon=True).start()
        self._ended.wait(_POLL_SECONDS)

    def _run(self, project: str, retry_through: int) -> None:
        try:
            turned = delivery.deliver(self._tern, project, retry_through)
            if retries := self._retries.get(project):
                retries.passed(bool(retry_through), turned)
        except Overtaken:
            LOG.debug('Someone else wrote project %s first', project)
        except Unavailable as error:
            LOG.warning('Changes of project %s wait for Tern: %s', project, error)
            self._paused_until[project] = time.monotonic() + min(error.retry_after, _MAX_PAUSE_SECONDS)
        except Exception:
            LOG.exception('Changes of project %s were not delivered, and will be tried again', project)
            self._paused_until[project] = time.monotonic() + 1
        finally:
            self._running.remove(project)
            self._ended.set()


def _poll() -> dict[Stage, dict[str, tuple[int, int]]]:
    with snapshot.transaction() as db:
        waiting = marks.projects(db)
        if waiting[Stage.DELETED] and not waiting[Stage.SEND]:
            marks.forget_deletions(db)
        if marks.ANY_PROJECT not in waiting[Stage.SEND]:
            return waiting
        delivery.spread(db)
        return marks.projects(db)
