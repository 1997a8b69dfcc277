"""Brings a switch its first use of a feature and takes it away again, while whole tables are read for the judge."""

import random
import time

from drill import Drill


class FirstUse(Drill):
    def found_first_user(self, rng: random.Random) -> None:
        tenant = [dict(op="put", kind="tenant", name="first"), dict(op="put", kind="network", tenant="first", name="n0")]
        self.change(rng, tenant, plain=True)

    def first_user(self, rng: random.Random) -> None:
        """No other tenant has IPv6."""
        switch = rng.choice(self.switches)
        subnet, port = dict(kind="subnet", tenant="first", name="s0"), dict(kind="port", tenant="first", name="p0")
        use = [
            dict(subnet, op="put", network="n0", cidr="10.0.0.0/24", cidr6="fd00:1::/64"),
            dict(port, op="put", subnet="s0", switch=switch),
        ]
        for ops in (use, [dict(port, op="delete"), dict(subnet, op="delete")]):
            self.change(rng, ops, plain=True)
            self.call("rules-now", rng.randrange(len(self.api)), "GET", "/v1/switches/%s/rules" % switch, switch=switch)
            time.sleep(rng.choice([0, 0.1, 0.5]))
