"""One pass: takes a tenant's marks, and sends the change that they call for. If it fails, they stay for the next."""
import contextlib

from oslo_log import log

from networking_tern import model
from networking_tern.client import Tern
from networking_tern.db import marks, snapshot
from networking_tern.db.marks import Mark, Stage
from networking_tern.model import Key
from networking_tern.sync.change import Change, Overtaken, TooLarge
from networking_tern.translate import scope

LOG = log.getLogger(__name__)

MAX_KEYS = 1000
# Each refusal costs a request, for which the tenant's other changes wait.
_MAX_RETRIED = 20


def deliver(tern: Tern, project: str, retry_through: int = 0) -> bool:
    """Also offers some of what was refused, up to the mark with that id. Tells whether the set of those changed."""
    attempt = Pass(tern, project, retry_through)
    attempt.send()
    return attempt.finish()


def spread(db: snapshot.Snapshot) -> None:
    """Hands the marks of shared resources to the tenants that hold them.

    The transaction that changes a group cannot do this, since it would miss a tenant that takes the group up meanwhile.
    """
    shared = marks.oldest(db, Stage.SEND, marks.ANY_PROJECT, MAX_KEYS)
    keys = {key for marked in {mark.key for mark in shared} for key in scope.meant_by(db, marked)}
    marks.add(db, (Mark(Stage.SEND, project, key) for key in keys for project in scope.holders(db, key)))
    # A tenant keeps a copy that Neutron does not know of, if Tern would not delete it.
    marks.add(db, (Mark(Stage.SEND, mark.project, mark.key) for mark in marks.oldest(db, Stage.REFUSED)
                   if mark.key in keys and mark.key.kind in scope.COPIED))
    marks.add(db, (Mark(Stage.DELETED, marks.ANY_PROJECT, key) for key in keys if scope.is_gone(db, key)))
    marks.remove(db, shared)


class Pass:
    def __init__(self, tern: Tern, project: str, retry_through: int = 0) -> None:
        self._tern = tern
        self._project = project
        with snapshot.transaction() as db:
            self._taken = marks.oldest(db, Stage.SEND, project, MAX_KEYS)
            self._refused = marks.oldest(db, Stage.REFUSED, project)
            self._reached = scope.reached_by(db, (mark.key for mark in self._taken))
            self._changed = scope.reached_by(db, (mark.key for mark in self._taken if mark.reason != marks.SPARING))
            listers = scope.range_listers(db, self._reached | {mark.key for mark in self._taken})
        retried = [mark.key for mark in self._refused[:_MAX_RETRIED] if mark.id <= retry_through]
        # The marked come first, so that each pass gets further.
        marked = [mark.key for mark in self._taken if mark.key in self._reached]
        self.keys = list(dict.fromkeys([*marked, *self._reached, *retried]))[:MAX_KEYS]
        # These are never postponed, since a mark for one would lead to all the others again.
        self.keys += listers.difference(self.keys)
        self._whole = Change(tern, project, self.keys)
        # For each resource that was compared, why Tern does not hold it, if it does not.
        self._outcomes: dict[Key, str | None] = {}
        self._oversized: dict[Key, str] = {}

    def send(self) -> None:
        self._send(self._whole)

    def finish(self) -> bool:
        refusals = {key: reason for key, reason in self._outcomes.items() if reason is not None}
        judged = [mark for mark in self._refused if mark.key in self._outcomes]
        turned = refusals.keys() ^ {mark.key for mark in judged}
        for key in turned & refusals.keys():
            LOG.warning('Tern does not hold %s of project %s: %s', key, self._project, refusals[key])
        postponed = self._reached - self._outcomes.keys()
        reported = self._reached - postponed | turned
        with snapshot.transaction() as db:
            reported |= {Key(model.FLOATING_IP, row.id) for key in turned | refusals.keys()
                         if key.kind == model.ROUTER for row in db.rows('floatingips', router_id=key.name)}
            rules = db.rows_of('portforwardings', 'id', (key.name for key in turned if key.kind == model.BALANCER))
            reported |= {Key(model.FLOATING_IP, row.floatingip_id) for row in rules}
            if (any(key.kind not in (model.PORT, model.FLOATING_IP) for key in turned)
                    or (self._taken and any(mark.key.kind == model.GROUP for mark in self._refused))):
                reported |= {Key(model.NETWORK, row.id) for row in db.rows('networks', project_id=self._project)}
            marks.add(db, [*(Mark(Stage.REFUSED, self._project, key, reason) for key, reason in refusals.items()),
                           *(Mark(Stage.SEND, self._project, key, '' if key in self._changed else marks.SPARING)
                             for key in postponed),
                           *(Mark(Stage.REPORT, self._project, key) for key in reported)])
            marks.remove(db, self._taken + judged)
        return bool(turned)

    def _send(self, change: Change) -> None:
        try:
            change.send()
        except TooLarge:
            half = len(change.keys) // 2
            self._send_part(change.keys[:half])
            self._send_part(change.keys[half:])
        else:
            self._outcomes |= {key: change.plan.refusals.get(key) for key in change.plan.pairs}
            self._oversized |= change.oversized

    def _send_part(self, keys: list[Key]) -> None:
        """Does not give way to another server, since two that each began again could both fail to end."""
        while True:
            with contextlib.suppress(Overtaken):
                part = Change(self._tern, self._project, keys)
                for key in self._oversized.keys() & part.plan.operations().keys():
                    part.plan.refuse(key, self._oversized[key])
                return self._send(part)
