"""Rebuilds one switch's table from its log, and judges it after every bundle."""

import json
from collections import defaultdict

import registers
from client import digest
from verdicts import Verdicts


def timelines(history):
    """For each switch, the changes that end a group and alter its rules, in order."""
    result = defaultdict(list)
    for change in sorted(history.committed(), key=lambda change: change.group):
        if change.ends_group:
            for switch in change.group_affected:
                result[switch].append(change)
    return result


class Replay:
    """After `run`, `arrivals` says when the switch first stood at or past each group of its timeline."""

    def __init__(self, history, switch, timeline):
        self.history, self.switch, self.timeline = history, switch, timeline
        self.verdicts, self.arrivals = Verdicts(), {}
        self.last_group = max(history.groups)
        self.highest, self.base_rules, self.due, self.position = 0, None, {}, 0
        self.empty()

    def empty(self):
        self.version, self.table, self.held = 0, {}, defaultdict(dict)
        self.unjudged = set(self.due)

    def run(self, lines):
        for line in lines:
            entry = json.loads(line)
            if entry.get("boot"):
                self.empty()
            else:
                self.apply(entry)
        for index, change in enumerate(self.timeline):
            arrived = index < self.position and self.version >= change.group
            self.verdicts.check("delivered", "changes at a switch", arrived,
                                self.switch, "ends at", self.version, "and lacks group", change.group)
        for wanted in self.history.lines["table"]:
            if wanted.switch == self.switch:
                self.verdicts.check("delivered", "last tables equal to the API's rules",
                                    digest(sorted(self.table.values())) == wanted.digest, self.switch)
        return self

    def apply(self, bundle):
        check, group, time = self.verdicts.check, bundle["to"], bundle["time_us"]
        where = (self.switch, "at", time, "from", bundle["from"], "to", group)
        check("forward-only", "bundles" if self.version or not self.highest else "first bundles after a restart",
              bundle["from"] == self.version and group >= self.highest, *where, "after", self.version, self.highest)
        if group > self.last_group or group == self.version and (bundle["del"] or bundle["add"]):
            check("prefix", "bundles of no new committed group", False, *where)
        self.version, self.highest = group, max(group, self.highest)
        for match in bundle["del"]:
            self.table.pop(match, None)
            if fact := registers.fact(match):
                self.rules_of(fact).pop(match, None)
        for rule in bundle["add"]:
            match = rule.partition(" actions=")[0]
            self.table[match] = rule
            if fact := registers.fact(rule):
                self.rules_of(fact)[match] = fact
        if self.base_rules is None:
            self.base_rules = set(self.table)  # The first fill precedes every tenant.
        if self.switch != self.history.setup.spare:
            kept = self.base_rules.isdisjoint(bundle["del"]) if bundle["from"] else self.base_rules <= self.table.keys()
            check("never-flushed", "bundles", kept, *where, "lost base rules")
        while self.position < len(self.timeline) and self.timeline[self.position].group <= group:
            change = self.timeline[self.position]
            self.due[change.register], self.arrivals[change.group] = change, time
            self.unjudged.add(change.register)
            self.position += 1
        while self.unjudged:
            self.compare(self.unjudged.pop(), time, where)

    def rules_of(self, fact):
        change = self.history.changes.get(registers.change_of(fact[0]))
        register = change.register if change else "unknown"
        self.unjudged.add(register)
        return self.held[register]

    def compare(self, register, time, where):
        change, held = self.due.get(register), sorted(self.held[register].values())
        tunnel_ips = self.history.setup.tunnel_ips
        wanted = registers.facts(change.number, change.places, self.switch, tunnel_ips) if change else []
        if held == wanted and not (change and change.sends and time < change.sends[0].start):
            self.verdicts.check("prefix", "registers compared after a bundle", True)
            return
        promise = "never-flushed" if register.startswith("still") and len(held) < len(wanted) else "prefix"
        self.verdicts.check(promise, "registers compared after a bundle", False, *where, self.history.during(time),
                            register, "should have", len(wanted), "rules of change", change and change.number,
                            "and has", len(held), "of", {registers.change_of(fact[0]) for fact in held})
