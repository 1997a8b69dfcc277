"""One pass: takes a tenant's marks, and makes Tern agree with Neutron about those resources.

Any number of passes may race, on any servers. Each reads the tenant's revision, and only then Neutron. Its change
rewrites the tenant on condition of that revision. So a change that is saved comes from a later snapshot than the last.
"""
import collections
import contextlib
import uuid

from oslo_log import log

from networking_tern import client, model
from networking_tern.client import Refused, Tern
from networking_tern.db import marks, snapshot
from networking_tern.db.marks import Mark, Stage
from networking_tern.model import Fields, Key
from networking_tern.sync import comparison
from networking_tern.sync.plan import Plan
from networking_tern.translate import scope

LOG = log.getLogger(__name__)

FENCE_LABEL = 'neutron/fence'
MAX_KEYS = 1000
# Each refusal costs a request, for which the tenant's other changes wait.
_MAX_RETRIED = 20
# For more resources of a kind than this, its list is quicker than a request for each.
_MAX_SINGLE_READS = 200


class Overtaken(Exception):
    """Another pass has written the tenant meanwhile. The marks stay for the next."""


class _TooLarge(Exception):
    """Tern refused a change as a whole."""


def deliver(tern: Tern, project: str, retry: bool = False) -> bool:
    """With `retry`, also offers what was refused before. Tells whether the set of refused resources changed."""
    size = MAX_KEYS
    while True:
        attempt = Pass(tern, project, retry, size)
        try:
            attempt.send()
        except _TooLarge:
            size = len(attempt.keys) // 2
        else:
            return attempt.finish()


def spread(db: snapshot.Snapshot) -> None:
    """Hands the marks of shared resources to the tenants that hold them.

    The transaction that changes a group cannot do this, since it would miss a tenant that takes the group up meanwhile.
    """
    shared = marks.oldest(db, Stage.SEND, marks.ANY_PROJECT, MAX_KEYS)
    keys = {key for marked in {mark.key for mark in shared} for key in scope.meant_by(db, marked)}
    marks.add(db, (Mark(Stage.SEND, project, key) for key in keys for project in scope.holders(db, key)))
    marks.remove(db, shared)


class Pass:
    def __init__(self, tern: Tern, project: str, retry: bool = False, size: int = MAX_KEYS) -> None:
        self._tern = tern
        self._project = project
        self._tenant = tern.find(client.path('tenants', project)) or self._create_tenant()
        with snapshot.transaction() as db:
            self._taken = marks.oldest(db, Stage.SEND, project, size)
            refused = marks.oldest(db, Stage.REFUSED, project)
            self._reached = scope.reached_by(db, (mark.key for mark in self._taken))
            retried = [mark.key for mark in refused[:_MAX_RETRIED]] if retry else []
            # The marked come first, so that each pass gets further.
            marked = [mark.key for mark in self._taken if mark.key in self._reached]
            self.keys = list(dict.fromkeys([*marked, *self._reached, *retried]))[:size]
            self._plan = Plan(project, db.cloud, comparison.compare(db, project, self.keys, self._read))
            self._abandoned = comparison.is_owned(self._tenant, db.cloud) and not db.has_networks(project)
        self._refused = [mark for mark in refused if mark.key in self._plan.pairs]

    def send(self) -> None:
        """Moves the fence even if nothing differs, since a slower pass may hold a rule that has come and gone."""
        fence = self._on_tenant('patch', self._tenant['revision'], labels={FENCE_LABEL: uuid.uuid4().hex})
        while True:
            operations = self._plan.operations()
            try:
                self._tern.change([fence, *operations.values()])
                break
            except Refused as refusal:
                if refusal.op == 0 and refusal.status in (404, 412):
                    raise Overtaken() from None
                if not operations:
                    raise
                if not refusal.op and len(self.keys) > 1:
                    raise _TooLarge() from None
                for key in [list(operations)[refusal.op - 1]] if refusal.op else operations:
                    self._plan.refuse(key, str(refusal))
        if self._abandoned:
            with contextlib.suppress(Refused):  # Tern deletes only an empty tenant.
                self._tern.change([{'op': 'delete', 'kind': model.TENANT, 'name': self._project}])

    def finish(self) -> bool:
        refusals = self._plan.refusals
        turned = refusals.keys() ^ {mark.key for mark in self._refused}
        for key in turned & refusals.keys():
            LOG.warning('Tern does not hold %s of project %s: %s', key, self._project, refusals[key])
        postponed = self._reached - self._plan.pairs.keys()
        with snapshot.transaction() as db:
            marks.add(db, [*(Mark(Stage.REFUSED, self._project, key, reason) for key, reason in refusals.items()),
                           *(Mark(Stage.SEND, self._project, key) for key in postponed),
                           *(Mark(Stage.REPORT, self._project, key) for key in self._reached - postponed | turned)])
            marks.remove(db, self._taken + self._refused)
        return bool(turned)

    def _on_tenant(self, op: str, revision: int, **fields: object) -> Fields:
        return {'op': op, 'kind': model.TENANT, 'name': self._project, 'if_revision': revision, **fields}

    def _create_tenant(self) -> Fields:
        """In a change of its own: "it does not exist" is no fence, since that can become true again."""
        with snapshot.transaction() as db:
            creation = self._on_tenant('put', 0, labels={model.OWNER_LABEL: db.cloud})
        try:
            return dict(self._tern.change([creation])['resources'][0])
        except Refused as refusal:
            raise Overtaken() if refusal.status == 412 else refusal

    def _read(self, keys: set[Key]) -> dict[Key, Fields]:
        counts = collections.Counter(key.kind for key in keys)
        listed = {kind for kind, count in counts.items() if count > _MAX_SINGLE_READS}
        found = [self._tern.resource(self._project, key) for key in keys if key.kind not in listed]
        for kind in listed:
            found += self._tern.items(client.collection(self._project, kind))
        return {Key(item['kind'], item['name']): item for item in found if item}
