"""Runs a pass for each tenant that has marks, several at once, so that a slow tenant holds up no other."""
import threading
import time

from oslo_log import log

from networking_tern.client import Tern, Unavailable
from networking_tern.db import marks, snapshot
from networking_tern.db.marks import Stage
from networking_tern.sync import delivery

LOG = log.getLogger(__name__)

_POLL_SECONDS = 0.05
_MAX_PASSES = 8


class Dispatcher:
    def __init__(self, tern: Tern) -> None:
        self._tern = tern
        self._running: set[str] = set()
        self._ended = threading.Event()
        self._paused_until: dict[str, float] = {}
        # For each tenant with refusals: when that set last changed, and when it was last offered.
        self._refused: dict[str, tuple[float, float]] = {}

    def step(self) -> None:
        self._ended.clear()
        marked, refused = self._poll()
        now = time.monotonic()
        self._refused = {project: self._refused.get(project, (now, now)) for project in refused}
        self._paused_until = {project: end for project, end in list(self._paused_until.items()) if end > now}
        # The longer a refusal has stood, the less often it is tried.
        retries = [project for project, (since, tried) in list(self._refused.items())
                   if now - tried > min(max((tried - since) / 10, 0.25), 30)]
        for project in marked + retries:
            if len(self._running) < _MAX_PASSES and project not in self._running and project not in self._paused_until:
                self._running.add(project)
                threading.Thread(target=self._run, args=(project, project in retries), daemon=True).start()
        self._ended.wait(_POLL_SECONDS)

    def _poll(self) -> tuple[list[str], list[str]]:
        skipped = self._running | {marks.ANY_PROJECT}  # A running pass may remove its marks before this returns.
        with snapshot.transaction() as db:
            waiting = marks.projects(db)
            if marks.ANY_PROJECT in waiting[Stage.SEND]:
                delivery.spread(db)
                waiting = marks.projects(db)
        return [project for project in waiting[Stage.SEND] if project not in skipped], waiting[Stage.REFUSED]

    def _run(self, project: str, retry: bool) -> None:
        try:
            turned = delivery.deliver(self._tern, project, retry)
            now = time.monotonic()
            since, tried = self._refused.get(project, (now, now))
            self._refused[project] = (now if turned else since, now if retry else tried)
        except delivery.Overtaken:
            LOG.debug('Another server wrote project %s first', project)
        except Unavailable as error:
            LOG.warning('Changes of project %s wait for Tern: %s', project, error)
            self._paused_until[project] = time.monotonic() + error.retry_after
        except Exception:
            LOG.exception('Changes of project %s were not delivered, and will be tried again', project)
            self._paused_until[project] = time.monotonic() + 1
        finally:
            self._running.remove(project)
            self._ended.set()
