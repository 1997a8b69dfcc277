"""Sends a rollout's requests beside the other traffic, and judges their answers and what the switches then held."""

import random
import subprocess
import time
from typing import TYPE_CHECKING

from drill import Drill

if TYPE_CHECKING:
    from judge import Judge

NEW_RULE = "table=1,priority=65534,"
"""Only the rules for tests have it."""

BACK_WITHIN = 5
"""Seconds."""

AFTERMATH = 10
"""For so many seconds after a fault, a controller may still be loading."""


class Rollout(Drill):
    def start_second_tier(self, rng: random.Random) -> None:
        """An upgrade that is turned back in its first wave leaves both tiers running."""
        command = ["./tern", "upgrade", "--test-rules", "harmless", "--dir", str(self.folder / "c")]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as upgrade:
            while not self.insist(rng, "setup", "GET", "/v1/rollout")[1].get("on_new_rules"):
                if upgrade.poll() is not None:
                    raise RuntimeError("the upgrade ended before its first wave")
                time.sleep(0.2)
            self.insist(rng, "rollout", "POST", "/v1/rollout/back")
            try:
                self.note(what="upgrade", exit=upgrade.wait(120))
            finally:
                upgrade.kill()
        time.sleep(BACK_WITHIN + 1)

    def roller(self, rng: random.Random) -> None:
        """One request at a time, each until it has an answer. A next is sent twice, as by a client that lost the first."""
        status, seen, _ = self.insist(rng, "rollout", "GET", "/v1/rollout")
        draw = rng.random()
        if draw < 0.1:
            self.insist(rng, "rollout-denied", "POST", "/v1/rollout/" + rng.choice(["next", "back"]), token=self.nova)
        elif status == 200 and draw < 0.3:
            self.insist(rng, "rollout", "POST", "/v1/rollout/back")
        elif status == 200 and draw < 0.8:
            for _ in range(2):
                self.insist(rng, "rollout", "POST", "/v1/rollout/next?wave=%d" % seen["wave"])
        self.stop.wait(rng.uniform(0, 1.5))


def judge_answers(judge: "Judge", calls: list[dict]) -> list[tuple[float, float]]:
    """Gives the times from each acknowledged back to the sending of the following next."""
    spans: list[tuple[float, float]] = []
    back_since, allowed = None, 1
    for call in calls:
        if "/next" in call["path"]:
            allowed = max(allowed, int(call["path"].split("=")[1]) + 1)
            if back_since is not None:
                spans.append((back_since, call["t0"]))
            back_since = None
        if call["status"] != 200:
            continue
        answer = call["answer"]
        if call["path"].endswith("/back") and back_since is None:
            back_since, allowed = call["t1"], 1
        if back_since is not None:
            judge.check("a rollout stays back until it is told to go on", answer["state"] == "back", call)
        elif answer["state"] == "forward":
            judge.check("a next skips one wait", answer["wave"] <= allowed, call, allowed)
        names = answer["on_new_rules"] + answer["on_old_rules"] + answer["unknown"]
        judge.check("a rollout lists each switch once", len(names) == len(set(names)), call)
    return spans + ([] if back_since is None else [(back_since, float("inf"))])


def has_new_rules(log: list[dict], at: float) -> bool:
    has = False
    for entry in log:
        if entry["time_us"] > at * 1e6:
            break
        has &= not entry.get("boot") and not any(rule.startswith(NEW_RULE) for rule in entry.get("del", ()))
        has |= any(rule.startswith(NEW_RULE) for rule in entry.get("add", ()))
    return has


def judge_rollout(judge: "Judge") -> None:
    for call in judge.by["rollout-denied"]:
        judge.check("only operators steer a rollout", call["status"] != 200, call)
    for upgrade in judge.by["upgrade"]:
        judge.check("an upgrade that is turned back fails", upgrade["exit"] != 0, upgrade)
    faults = judge.by["fault"] + judge.by["switch-fault"]
    for since, until in judge_answers(judge, judge.by["rollout"]):
        due = max([since + BACK_WITHIN, *(fault["t1"] + AFTERMATH for fault in faults if fault["t0"] < since)])
        until = min([until, *(fault["t0"] for fault in faults if fault["t0"] >= since)])
        for name, log in judge.logs.items() if due < until else ():
            right = not has_new_rules(log, due) and not has_new_rules(log, until)
            judge.check("every switch goes back in time, and stays", right, name, since, due, until)
