"""Judges Tern's own changes. Each gateway, member or node that it gives up needs a fault, and each loss its action."""

import re
from collections.abc import Iterator
from datetime import datetime
from typing import TYPE_CHECKING

from model import home, key_of

if TYPE_CHECKING:
    from judge import Judge

FAILOVER, PAIR_REPLACED, TWIN_REPLACED = 3, 10, 60
"""The promised seconds."""

AFTERMATH = 10
"""For so many seconds after a fault, a controller may still be dialing, or a change be waiting for a majority."""

OF_LINKS = {"cut", "cut-in", "cut-out", "cut-switches", "lose"}


def taken_down(judge: "Judge") -> Iterator[tuple[float, str, str]]:
    """The time, the kind and the switch of each gateway or member that a change of Tern's own took down."""
    for revision, change in enumerate(judge.changes[2:], 2):
        key = key_of(change["ops"][0])
        field = dict(external_network="down_switches", load_balancer="down_members").get(key[0])
        if field and "request" not in change and "revert" not in change:
            before, after = (judge.states[r][home(key)] for r in (revision - 1, revision))
            for name in set(after[key][field]) - set(before[key][field]):
                switch = after["port", key[1], name]["switch"] if key[1] else name
                yield datetime.fromisoformat(change["time"]).timestamp(), key[0], switch


def justified(switch: str, faults: list[list[str]], no_twin: bool) -> bool:
    """Whether they hit the switch, or cut one of its replicas from it while the other may have been missing."""
    hits = [(words[0], w) for words in faults if "--from" not in words for w in words if str(w).startswith("chassis")]
    one_node = len(hits) == 1 or all(target == hits[0][1] and "-" in target for _, target in hits)
    unserved = (no_twin or not one_node) and any(how in OF_LINKS for how, _ in hits)
    return unserved or any(switch in words for words in faults)


def places(nodes: dict) -> dict[str, int]:
    """How many shards each node runs, by an answer of /v1/nodes."""
    return {node["name"]: len(node["shards"]) for node in nodes["items"]}


def replaced(lost: list[str], before: dict[str, int], after: dict[str, int]) -> bool:
    return sum(after[name] - before[name] for name in lost) < 0


def judge_maps(judge: "Judge") -> None:
    """A node may give back what it has above its first share at any time. To fall below that, it needs a fault."""
    seen = [(line["t1"], places(line["answer"])) for line in judge.by["map"]]
    for (earlier, before), (time, after) in zip(seen, seen[1:]):
        recent = [f for f in judge.by["fault"] if f["t0"] < time and earlier < f["t1"] + AFTERMATH]
        hit = {name for f in recent for name in re.findall(r"[\w-]+", f["said"])}
        for name, share in seen[0][1].items():
            if after.get(name, share) < min(share, before.get(name, 0)):
                words = [f["words"] for f in recent]
                judge.check("only its own fault costs a node its share", name in hit, name, time, before, after, words)
    for loss in judge.by["node-loss"]:
        since = loss["since"]
        took = [t - since for t, now in seen if t > since and replaced(loss["nodes"], loss["before"], now)]
        judge.check("a lost node is replaced in time", took and took[0] < loss["promised"], loss, took[:1])


def judge_own_changes(judge: "Judge") -> None:
    judge_maps(judge)
    downs = list(taken_down(judge))
    faults = judge.by["fault"] + judge.by["switch-fault"]
    twinless = [
        line["t1"]
        for line in judge.by["status"]
        if line["status"] == 200
        and any(it["role"] == "chassis" and len(it["replicas"]) < 2 for it in line["answer"].get("shards", ()))
    ]
    for time, kind, switch in downs:
        recent = [f["words"] for f in faults if f["t0"] < time < f["t1"] + AFTERMATH]
        right = justified(switch, recent, any(abs(time - at) < AFTERMATH for at in twinless))
        judge.check("only a fault takes a gateway or member down", right, kind, switch, time, recent)
    for loss in judge.by["loss"]:
        for kind in ("external_network", "load_balancer"):
            took = [t - loss["since"] for t, *what in downs if what == [kind, loss["switch"]] and t > loss["t0"]]
            judge.check("a lost switch is taken down in time", took and took[0] < FAILOVER, kind, loss, took[:1])
