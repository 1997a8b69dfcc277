"""Reads the past and reverts tenants beside the other traffic, and holds both against the model's states."""

import bisect
import random
import time
from datetime import UTC, datetime
from typing import TYPE_CHECKING
from urllib.parse import quote

from client import OWNED, url
from model import ANY, HIDDEN, body, differences, key_of
from rollout import Rollout

if TYPE_CHECKING:
    from judge import Judge

RESTRAINTS = ("quota", "share", "locked", "limits")
CHOSEN = ("revision", "ofport", "migrating_to", "migrated_from", "earlier_sources", "down_members")
"""A revert need not restore these."""

PLACEMENT = ("switch", "migrating_to", "iface_id", "instance_id", "project_id")


class Past(Rollout):
    def moment(self, rng: random.Random) -> str:
        if rng.random() < 0.6:
            return str(max(self.first, self.newest - rng.choice([0, 3, 30, 300, 3000])))
        return datetime.fromtimestamp(time.time() - rng.uniform(1, 20), UTC).isoformat(timespec="milliseconds")

    def caller(self, rng: random.Random, tenant: str) -> dict:
        token = self.tokens.get(tenant) if rng.random() < 0.4 else None
        return dict(who="tenant:" + tenant if token else "operator", token=token)

    def historian(self, rng: random.Random) -> None:
        tenant, kind, at = self.pick_tenant(rng), rng.choice(OWNED + ["port"] * 3), self.moment(rng)
        path = url(kind, tenant) + "?limit=50&at=" + quote(at)
        node = rng.randrange(len(self.api))
        self.call("past", node, "GET", path, timeout=3, kind=kind, tenant=tenant, at=at, **self.caller(rng, tenant))
        self.stop.wait(0.1)

    def reverter(self, rng: random.Random) -> None:
        """Each revert is sent until it has an answer, and then once more."""
        tenant, to, key = self.pick_tenant(rng), self.moment(rng), "r%d" % next(self.ids)
        path = "/v1/tenants/%s/revert?to=%s" % (tenant, quote(to))
        more = dict(headers={"Idempotency-Key": key}, tenant=tenant, at=to, key=key, **self.caller(rng, tenant))
        if rng.random() < 0.2:
            self.insist(rng, "revert", "POST", path + "&dry_run=true", seconds=5, **more)
        else:
            for _ in range(2):
                self.insist(rng, "revert", "POST", path, seconds=20, **more)
        self.stop.wait(rng.uniform(0.3, 2))


def revision_at(judge: "Judge", moment: str) -> int | None:
    """It is None for a group that was never saved."""
    if moment.isdigit():
        return judge.last_of.get(int(moment))
    wanted = datetime.fromisoformat(moment)
    for revision in range(len(judge.changes) - 1, 0, -1):
        if datetime.fromisoformat(judge.changes[revision]["time"]) <= wanted:
            return revision
    return 0


def judge_reads(judge: "Judge") -> None:
    deletions: dict[str, list[int]] = {}
    for revision, change in enumerate(judge.changes[1:], 1):
        for op in change["ops"]:
            if (op["op"], op["kind"]) == ("delete", "tenant"):
                deletions.setdefault(op["name"], []).append(revision)

    def life(tenant: str, revision: int) -> int | None:
        """How many tenants had the name before the one that has it, if one does."""
        exists = ("tenant", None, tenant) in judge.states[revision].get(tenant, {})
        return bisect.bisect_right(deletions.get(tenant, []), revision) if exists else None

    for line in judge.by["past"]:
        if line["status"] not in (200, 404) or (at := revision_at(judge, line["at"])) is None:
            continue
        tenant, by_tenant = line["tenant"], line["who"] != "operator"
        then = life(tenant, at)
        low, high = judge.window(line["t0"], line["t1"])
        # The token was valid throughout, so it is of a tenant that existed at some moment of the call.
        lives = {life(tenant, r) for r in (low, high)} if by_tenant else {then}
        if line["status"] == 404:
            judge.check("the past lacks no tenant", then is None or lives != {then}, line["path"])
            continue
        own = then is not None and (then in lives or len(lives) > 1)
        judge.check("a tenant sees no earlier one of its name", own, line["path"])
        model = {key: it for key, it in judge.states[at].get(tenant, {}).items() if key[0] == line["kind"]}
        items = line["answer"]["items"]
        right = sorted(model)[:50] == [key_of(it) for it in items] and not any(
            differences(model[key_of(it)], body(it), by_tenant) for it in items
        )
        judge.check("the past is the state of its moment", right, line["path"], line["node"], at)


def unrestored(then: dict, now: dict, loose: tuple[str, ...]) -> list:
    def differs(a: dict, b: dict) -> bool:
        skipped = loose + ("enabled",) * bool(b.get("locked"))
        return any(a.get(k) != b.get(k) and ANY not in (a.get(k), b.get(k)) for k in {*a, *b} if k not in skipped)

    return [
        key
        for key in {*then, *now}
        if key not in now or (differs(then[key], now[key]) if key in then else not now[key].get("locked"))
    ]


def is_as_strict(earlier: dict, later: dict) -> bool:
    limits = later.get("limits") or {}
    return (not earlier.get("locked") or bool(later.get("locked"))) and all(
        rate in limits and limits[rate] <= most for rate, most in (earlier.get("limits") or {}).items()
    )


def deleted_between(judge: "Judge", tenant: str, first: int, last: int) -> set:
    """Also what one change has deleted and made again."""
    names = set()
    for r in range(first + 1, last):
        names |= judge.states[r - 1].get(tenant, {}).keys() - judge.states[r].get(tenant, {}).keys()
        names |= {(op["kind"], op.get("tenant"), op["name"]) for op in judge.changes[r]["ops"] if op["op"] == "delete"}
    return names


def judge_reverts(judge: "Judge") -> None:
    sends: dict[str, list[dict]] = {}
    for line in judge.by["revert"]:
        sends.setdefault(line["key"], []).append(line)
    for key, tries in sends.items():
        saved = [r for r, change in enumerate(judge.changes[1:], 1) if change.get("idempotency_key") == key]
        groups = {line["answer"]["group"] for line in tries if line["status"] == 200 and "group" in line["answer"]}
        right = len(saved) <= 1 and groups <= {judge.changes[r]["group"] for r in saved}
        judge.check("a revert is saved once, in its group", right, key)
        if not saved:
            continue
        first, revision = tries[0], saved[0]
        possible = "dry_run" not in first["path"] and any(line["status"] in (0, 200, 504) for line in tries)
        judge.check("a refused revert applies nothing", possible, key)
        tenant, at = first["tenant"], revision_at(judge, first["at"])
        then, before, after = (judge.states[r].get(tenant, {}) for r in (at, revision - 1, revision))
        # A port whose switch has been deleted, even if only for a moment, is left unbound or where it is.
        told = any("not_restored" in line["answer"] for line in tries if line["status"] == 200)
        moves = first["who"] == "operator" and not told and all(line["status"] == 200 for line in tries)
        wrong = unrestored(then, after, RESTRAINTS + CHOSEN + HIDDEN * (not moves))
        # What cannot come back beside a locked port, or beside ports that stay where they are, is named.
        held = first["who"] != "operator" or any(it.get("locked") for it in before.values())
        answers = [line["answer"] for line in tries if line["status"] == 200]
        named = {key_of(it) for answer in answers for it in answer.get("not_restored", ())}
        wrong = [name for name in wrong if not held or (answers and name not in named)]
        # Only such a port can get another guest, or that guest's restraints.
        deleted = deleted_between(judge, tenant, at, revision)
        replaced = {
            name
            for name in then.keys() & before.keys()
            if name[0] == "port"
            and (name in deleted or ANY in (ids := (then[name]["iface_id"], before[name]["iface_id"])) or ids[0] != ids[1])
        }
        judge.check("a revert leaves the tenant as it was", not wrong, key, revision, at, wrong[:3])
        lifted = [
            name
            for name, it in before.items()
            if (it.get("locked") and (name not in after or after[name]["enabled"] and not it["enabled"]))
            or (
                name in after
                and any(it.get(k) != after[name].get(k) for k in RESTRAINTS)
                and not (name in replaced and is_as_strict(it, after[name]))
            )
        ]
        judge.check("a revert lifts no lock, limit or quota", not lifted, key, lifted[:3])
        if first["who"] != "operator":
            placed = [
                (name, field)
                for name in before.keys() & after.keys()
                # A later port that is only a name gives way to the guest that the tenant deleted.
                if not (name in deleted and name in then and not before[name].get("switch") and not before[name].get("locked"))
                for field in PLACEMENT
                if ANY not in (pair := (before[name].get(field), after[name].get(field))) and pair[0] != pair[1]
            ]
            judge.check("a tenant's revert sets no operator's field of a port that stays", not placed, key, placed[:3])
        others = [name for name in judge.changes[revision]["altered"] if name[1] not in (None, tenant)]
        judge.check("a revert alters no other tenant", not others, key, others[:3])


def judge_past(judge: "Judge") -> None:
    judge_reads(judge)
    judge_reverts(judge)
