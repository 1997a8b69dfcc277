"""Passes one outside address from tenant to tenant, while the switch that answers for it is paused."""

import itertools
import random
import re
import threading
import time
from datetime import datetime
from typing import TYPE_CHECKING

from drill import Drill

if TYPE_CHECKING:
    from judge import Judge

CIDR, ADDRESS = "203.0.113.0/24", "203.0.113.9"
SPELLINGS = re.compile(r"203\.0\.113\.9\b|0xcb007109\b")

COMMIT_SECONDS = 0.1
"""A change's time is from before it is judged."""


def behind_a_router(tenant: str, switch: str) -> list[dict]:
    own = dict(op="put", tenant=tenant)
    return [
        dict(own, kind="network", name="n0"),
        dict(own, kind="router", name="r0", external_network="x9", external_ip=ADDRESS),
        dict(own, kind="subnet", name="s0", network="n0", router="r0", cidr="10.0.0.0/24"),
        dict(own, kind="port", name="p0", subnet="s0", switch=switch),
    ]


def on_the_segment(tenant: str, switch: str) -> list[dict]:
    own = dict(op="put", tenant=tenant)
    return [
        dict(own, kind="network", name="n0", external_network="x9", mtu=1500),
        dict(own, kind="subnet", name="s0", network="n0", cidr=CIDR),
        dict(own, kind="port", name="p0", subnet="s0", switch=switch, ip=ADDRESS),
    ]


WAYS = dict(router=behind_a_router, segment=on_the_segment)


class Heirs(Drill):
    heirs = itertools.count()

    def heir(self, rng: random.Random) -> None:
        """Each call takes the address as soon as Tern lets it, and gives it up again."""
        tenant, switch, way = "heir%d" % next(self.heirs), rng.choice(self.movable), rng.choice(self.o.heirs)
        gateway = switch if way == "router" else self.safe[0]
        self.change(rng, [dict(op="put", kind="external_network", name="x9", cidr=CIDR, switches=[gateway])], plain=True)
        claim = [dict(op="put", kind="tenant", name=tenant), *WAYS[way](tenant, switch)]
        status, answer = self.change(rng, claim, wait=True, plain=True)
        if status == 200 and answer["installed"]:
            start = time.time()
            self.tern("chaos", "pause", switch)
            seconds = rng.uniform(1, 4)
            threading.Timer(seconds, self.tern, ["chaos", "mend", switch]).start()
            self.note(what="switch-fault", words=["pause", switch], t0=start, t1=time.time() + seconds)
        self.change(rng, [dict(op="delete", kind="tenant", name=tenant, cascade=True)], wait=False, plain=True)


def holds_address(log: list[dict], at: float) -> int | None:
    """The group at which the switch stood, if it then had a rule that matches the address."""
    matches: set[str] = set()
    version = 0
    for entry in itertools.takewhile(lambda entry: entry["time_us"] <= at * 1e6, log):
        if entry.get("boot"):
            matches.clear()
            continue
        added = (rule.partition(" actions=")[0] for rule in entry["add"] if SPELLINGS.search(rule))
        matches, version = matches - set(entry["del"]) | set(added), entry["to"]
    return version if matches else None


def judge_heirs(judge: "Judge") -> None:
    released = 0
    for change in judge.changes[1:]:
        first = change["ops"][0]
        if first["kind"] != "tenant" or not first["name"].startswith("heir"):
            continue
        if first["op"] == "delete":
            released = change["group"]
        elif released:
            saved_at = datetime.fromisoformat(change["time"]).timestamp() + COMMIT_SECONDS
            late = [name for name, log in judge.logs.items() if (holds_address(log, saved_at) or released) < released]
            judge.check("an address waits for its former switch", not late, first["name"], released, late)
