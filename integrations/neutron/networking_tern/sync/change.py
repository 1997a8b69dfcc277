"""One change, which makes Tern agree with Neutron about some resources of a tenant.

Any number may race, on any servers. Each reads the tenant's revision, and only then Neutron. It rewrites the tenant
on condition of that revision. So a change that is saved comes from a later snapshot than the last.
"""
import collections
import contextlib
import uuid

from oslo_log import log

from networking_tern import client, model
from networking_tern.client import Refused, Tern
from networking_tern.db import snapshot
from networking_tern.model import Fields, Key
from networking_tern.sync import comparison
from networking_tern.sync.plan import Plan

LOG = log.getLogger(__name__)

FENCE_LABEL = 'neutron/fence'
# For more resources of a kind than this, its list is quicker than a request for each.
_MAX_SINGLE_READS = 200


class Overtaken(Exception):
    """Someone else has written the tenant, or one of the resources, since it was read."""


class TooLarge(Exception):
    """Tern refused the change as a whole, and its keys can be sent apart."""


class Change:
    def __init__(self, tern: Tern, project: str, keys: list[Key]) -> None:
        self._tern = tern
        self._project = project
        self.keys = keys
        # What it last had to give up to fit a limit, with the reason.
        self.oversized: dict[Key, str] = {}
        self._tenant = self._find_tenant() or self._create_tenant()
        with snapshot.transaction() as db:
            pairs = comparison.compare(db, project, keys, self._read)
            comparison.spare_strays(db, project, pairs)
            self.plan = Plan(project, db.cloud, pairs)
            self._abandoned = comparison.is_owned(self._tenant, db.cloud) and not db.has_networks(project)

    def send(self) -> None:
        """Moves the fence even if nothing differs, since a slower change may hold a rule that has come and gone."""
        fence = self._on_tenant('patch', self._tenant['revision'], labels={FENCE_LABEL: uuid.uuid4().hex})
        while True:
            operations = self.plan.operations()
            try:
                self._tern.change([fence, *operations.values()])
                break
            except Refused as refusal:
                if refusal.status == 412 or (refusal.op == 0 and refusal.status == 404):
                    raise Overtaken() from None
                if refusal.field == model.NETWORK_NAMES_ONLY and self.plan.leave_out(refusal.field):
                    # That is worth no outage during an upgrade. A sweep sets the field after it.
                    LOG.warning('Visitors of project %s still see all its names: %s', self._project, refusal)
                    continue
                if self._forgoes_broadcast(refusal, list(operations)):
                    LOG.warning('A network of project %s gets no broadcast yet: %s', self._project, refusal)
                    continue
                if refusal.field == model.BROADCAST and self._sends_without_broadcast(fence, operations):
                    LOG.warning('Project %s has outgrown broadcast, which is now off: %s', self._project, refusal)
                    break
                if not operations:
                    raise
                if refusal.op:
                    culprit = list(operations)[refusal.op - 1]
                elif len(self.keys) > 1:
                    raise TooLarge() from None
                else:
                    culprit = self.plan.costliest()
                    self.oversized = {culprit: str(refusal)}
                self.plan.refuse(culprit, str(refusal))
        if self._abandoned:
            self._delete_tenant()

    def _forgoes_broadcast(self, refusal: Refused, sent: list[Key]) -> bool:
        """A network works without it, so it waits for a later sweep wherever it may have caused the refusal."""
        if refusal.op:
            return self.plan.leave_out(model.BROADCAST, among=[sent[refusal.op - 1]])
        return (refusal.field == model.BROADCAST or len(self.keys) == 1) and self.plan.leave_out(model.BROADCAST)

    def _sends_without_broadcast(self, fence: Fields, operations: dict[Key, Fields]) -> bool:
        """Floods reach only so many hosts, and no port fails for that. Its own network's broadcast goes first."""
        flooding = [Key(model.NETWORK, item['name'])
                    for item in self._tern.items(client.collection(self._project, model.NETWORK))
                    if item.get(model.BROADCAST)]
        for networks in filter(None, dict.fromkeys((tuple(filter(self.plan.pairs.get, flooding)), tuple(flooding)))):
            off = {key: {**operations.get(key, {'op': 'patch', 'tenant': self._project, **key._asdict()}),
                         model.BROADCAST: False} for key in networks}
            with contextlib.suppress(Refused):  # Some port needs its floods, and the first refusal stands.
                self._tern.change([fence, *(operations | off).values()])
                return True
        return False

    def _on_tenant(self, op: str, revision: int, **fields: object) -> Fields:
        return {'op': op, 'kind': model.TENANT, 'name': self._project, 'if_revision': revision, **fields}

    def _find_tenant(self) -> Fields | None:
        return self._tern.find(client.path('tenants', self._project))

    def _create_tenant(self) -> Fields:
        """In a change of its own: "it does not exist" is no fence, since that can become true again."""
        with snapshot.transaction() as db:
            creation = self._on_tenant('put', 0, labels={model.OWNER_LABEL: db.cloud})
        try:
            return dict(self._tern.change([creation])['resources'][0])
        except Refused as refusal:
            raise Overtaken() if refusal.status == 412 else refusal

    def _delete_tenant(self) -> None:
        """It stays if an operator has set something on it, since the project may make another network."""
        tenant = self._find_tenant()
        if tenant and not tenant.get('quota') and not tenant.get('share'):
            with contextlib.suppress(Refused):  # Tern deletes only an empty tenant.
                self._tern.change([self._on_tenant('delete', tenant['revision'])])

    def _read(self, keys: set[Key]) -> dict[Key, Fields]:
        counts = collections.Counter(key.kind for key in keys)
        listed = {kind for kind, count in counts.items() if count > _MAX_SINGLE_READS}
        found = [self._tern.resource(self._project, key) for key in keys if key.kind not in listed]
        for kind in listed:
            found += self._tern.items(client.collection(self._project, kind))
        return {Key(item['kind'], item['name']): item for item in found if item}
