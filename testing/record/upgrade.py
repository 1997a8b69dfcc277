"""Upgrades the cluster from an earlier release, beside the other traffic and the faults."""

import random
import time
from typing import TYPE_CHECKING

from drill import Drill

if TYPE_CHECKING:
    from judge import Judge

ATTEMPTS_IN_CALM = 3


class Upgrade(Drill):
    def upgrade(self, rng: random.Random) -> None:
        """As the manual says, a failed upgrade is followed by `up` and another."""
        time.sleep(rng.uniform(5, 10))
        start, attempts_in_calm = time.time(), 0
        while attempts_in_calm < ATTEMPTS_IN_CALM:
            attempts_in_calm += self.stop.is_set()
            result = self.tern("upgrade", timeout=400)
            self.note(what="upgrade-attempt", exit=result.returncode, said=result.stderr, t1=time.time())
            if not result.returncode:
                break
            self.tern("up")
        end = time.time() + 60
        while not (risen := self.level_has_risen()) and time.time() < end:
            time.sleep(0.5)
        self.note(what="upgraded", exit=result.returncode, risen=risen, t1=time.time())
        # It restarts input controllers too, which beside a fault can leave no majority.
        self.note(what="fault", words=["upgrade"], within=self.o.control, t0=start, t1=time.time(), said=result.stderr)
        self.stop.wait()

    def level_has_risen(self) -> bool:
        status, answer, _ = self.raw(0, "GET", "/status", timeout=1)
        return status == 200 and answer.get("feature_level") == answer.get("top_feature_level", 0)


def judge_upgrade(judge: "Judge") -> None:
    for line in judge.by["upgraded"]:
        judge.check("an upgrade ends, and the level rises", not line["exit"] and line["risen"], line)
