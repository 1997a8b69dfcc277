"""Copies the committed order from each input controller, follows event feeds, and watches the status."""

import time

import locks
import registers
from client import digest
from record import SECOND, now

GONE = 410


class Order:
    """One reader for each node, so that the judge can compare their words."""

    def __init__(self, inputs, first_group):
        self.next = dict.fromkeys(inputs, first_group)

    def turn(self, client, rng, node):
        reply = client.api.call(node, "GET", f"/v1/groups?from={self.next[node]}&limit=1000&wait=500ms", timeout=3)
        if reply.status == GONE:
            self.next[node] = max(self.next.values())
        elif reply.status == 200 and reply.body["groups"]:
            groups = [[group["group"], digest(group["changes"]),
                       sum(bool(registers.change_in(change["ops"])) or "unchanged" not in change for change in group["changes"]),
                       locks.writes_in(group), own_changes(group)]
                      for group in reply.body["groups"]]
            client.record.add("groups", node=node, groups=groups)
            self.next[node] = groups[-1][0] + 1


def own_changes(group):
    numbered = ((registers.change_in(change["ops"]), len(change["ops"])) for change in group["changes"])
    return [change for change in numbered if change[0]]


def poll_status(client, rng, node):
    reply, said = client.api.call(node, "GET", "/v1/status"), {}
    if reply.status == 200:
        listed = "".join(f"<{switch['name']}>" for switch in reply.body["lagging_switches"])  # Thousands, at times.
        some = rng.sample(reply.body["lagging_switches"], min(len(reply.body["lagging_switches"]), 10))
        own = next(each for each in reply.body["nodes"] if each["name"] == reply.body["node"])
        said = {"listed": listed, "own": own.get("group", 0), "lags": {each["name"]: each.get("lag") for each in some},
                **{name: reply.body.get(name) for name in ("committed", "installed", "at_least", "switches")}}
    client.record.add("status", **reply.fields(), **said)


def probe_machine(client, rng):
    """How short of cores the machine is, so that a late change can be told from a starved one."""
    start = now()
    time.sleep(0.1)
    with open("/proc/loadavg") as file:
        runnable = int(file.read().split()[3].partition("/")[0])
    client.record.add("machine", time=start, runnable=runnable, overslept=now() - start - SECOND // 10)


def identity(event):
    """A change that only deletes has no revision. An event for changes that have left the history has no identity."""
    if not event["ops"]:
        return None
    return event.get("revision") or f"{event['group']}-{digest(event['ops'])}"


class Events:
    """One chain of cursors, taken from node to node. A new chain begins if all have lost its history."""

    def __init__(self, name, first_group, token=None, tenant=None):
        self.name, self.token, self.tenant = name, token, tenant
        self.position, self.chain, self.gone = f"from={first_group}", 0, {}
        self.first_group = first_group

    def turn(self, client, rng):
        node = client.api.pick(rng)
        reply = client.api.call(node, "GET", f"/v1/events?{self.position}&limit=1000&wait=300ms", token=self.token)
        if reply.status == 200:
            events = reply.body["events"]
            client.record.add(
                "events", feed=self.name, tenant=self.tenant, chain=self.chain, first_group=self.first_group,
                **reply.fields(), events=[[event["group"], identity(event), event["installed"]] for event in events],
                foreign=sum(op.get("tenant", op["name"]) != self.tenant
                            for event in events for op in event["ops"]) if self.tenant else 0)
            self.position, self.gone = "cursor=" + reply.body["cursor"], {}
        elif reply.status == GONE:
            self.gone.setdefault(node, now())
            if len(self.gone) == len(client.api.inputs) and now() - max(self.gone.values()) > SECOND:
                self.first_group = client.require(rng, "GET", "/v1/status")["committed"] + 1
                self.position, self.chain, self.gone = f"from={self.first_group}", self.chain + 1, {}
        else:
            time.sleep(0.02)
