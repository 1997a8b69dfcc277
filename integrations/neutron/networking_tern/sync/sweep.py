"""Compares everything, for the differences that no mark tells of, as after a restore of either side.

A sweep never writes to Tern. It leaves marks, and a pass then reads both sides afresh. So it does no harm that its
lists grow old while it runs.
"""
import collections
import dataclasses
from typing import NamedTuple

from networking_tern import client, model
from networking_tern.client import Tern
from networking_tern.db import marks, snapshot
from networking_tern.db.marks import Mark, Stage
from networking_tern.model import Fields, Key
from networking_tern.sync import comparison
from networking_tern.translate import scope


class Difference(NamedTuple):
    project: str
    key: Key
    pair: comparison.Pair


@dataclasses.dataclass
class Sweep:
    differences: list[Difference]
    neutron_is_empty: bool

    @property
    def strays(self) -> int:
        return sum(difference.pair.lost for difference in self.differences)

    def is_suspect(self, max_strays: int) -> bool:
        """Whether it looks as if Neutron had lost its data."""
        return self.strays > (0 if self.neutron_is_empty else max_strays)

    def repair(self, delete: bool) -> None:
        with snapshot.transaction() as db:
            known = {(mark.project, mark.key) for mark in marks.oldest(db, Stage.REFUSED)}
            marks.add(db, (Mark(Stage.SEND, project, key, '' if delete else marks.SPARING)
                           for project, key, pair in self.differences
                           if (delete or not pair.lost) and (project, key) not in known))
            marks.forget_deletions(db)


def sweep(tern: Tern) -> Sweep:
    external = collections.defaultdict(list)
    listed = tern.items('/external-networks')
    with snapshot.transaction() as db:
        projects, owned = db.projects(), f'{model.OWNER_LABEL}={db.cloud}'
        for item in listed:
            if comparison.is_owned(item, db.cloud):
                external[_carrier(db, item)].append(item)
    # A tenant that an operator has made lacks the label.
    tenants = {tenant['name'] for tenant in tern.items('/tenants', label=owned)} | {
        item['tenant'] for kind in model.TENANT_KINDS for item in tern.items('/resources', kind=kind, label=owned)}
    differences = []
    for project in sorted(projects | tenants | external.keys()):
        items = external[project]
        for kind in model.TENANT_KINDS:
            items += tern.items(client.collection(project, kind))
        differences += _differences(project, {Key(item['kind'], item['name']): item for item in items})
    return Sweep(differences, not projects)


def _carrier(db: snapshot.Snapshot, external_network: Fields) -> str:
    """The project whose changes carry it. Any name will do to delete one that has lost that label."""
    owners = scope.holders(db, Key(model.EXTERNAL_NETWORK, external_network['name']))
    return str(owners.pop() if owners else external_network['labels'].get(model.PROJECT_LABEL, db.cloud))


def _differences(project: str, held: dict[Key, Fields]) -> list[Difference]:
    with snapshot.transaction() as db:
        owned = {key for key, item in held.items() if comparison.is_owned(item, db.cloud)}
        pairs = comparison.compare(db, project, scope.roots(db, project) | owned, lambda _: held)
    return [Difference(project, key, pair) for key, pair in sorted(pairs.items()) if not pair.agrees]
