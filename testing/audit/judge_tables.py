"""Rebuilds one switch's table from its log, and judges it after every bundle."""

import json
from collections import defaultdict
from types import SimpleNamespace

import edits
import registers
from client import digest
from places import NEVER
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
    """After `run`, `arrivals` says when the switch first stood at or past each group of its timeline,
    and `wrongs` when a restart or an edit by hand had left its table wrong.
    """

    def __init__(self, history, switch, timeline):
        self.history, self.switch, self.timeline = history, switch, timeline
        self.verdicts, self.arrivals = Verdicts(), {}
        self.last_group = max(history.groups)
        self.highest, self.base_rules, self.due, self.position = 0, None, {}, 0
        self.edits = [edit for edit in history.lines["edit"] if edit.switch == switch]
        self.wrongs, self.wrong, self.lacking, self.raced, self.unspoilt = [], None, False, False, None
        self.empty()

    def empty(self):
        self.version, self.table, self.held = 0, {}, defaultdict(dict)
        self.unjudged = set(self.due)

    def run(self, lines):
        for line in lines:
            entry = json.loads(line)
            if entry.get("boot"):
                self.empty()
                self.lacking = self.raced = False
                if self.base_rules and self.switch != self.history.setup.spare:
                    self.spoil("restart", entry["time_us"])
            elif edit := next((edit for edit in self.edits if edits.made(edit, entry)), None):
                self.edits.remove(edit)
                self.raced = bool(self.wrong)
                self.unspoilt = self.unspoilt if self.wrong else dict(self.table)
                self.write(entry)
                self.lacking |= edit.how != "stray"
                if not self.is_right():
                    self.spoil(edit.how, entry["time_us"])
                else:
                    self.mend(entry["time_us"])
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

    def spoil(self, how, time):
        """The time to repair runs from the first edit."""
        if not self.wrong:
            self.wrong = SimpleNamespace(switch=self.switch, how=how, start=time, end=NEVER)
            self.wrongs.append(self.wrong)

    def mend(self, time):
        if self.wrong:
            self.wrong.end = time
        self.wrong, self.lacking, self.raced = None, False, False

    def is_right(self):
        """Restored flows with an old version are right if no rule has changed since."""
        return ((self.version >= self.highest or self.version and self.table == self.unspoilt)
                and edits.STRAY_MATCH not in self.table
                and self.base_rules.items() <= self.table.items()
                and all(sorted(self.held[register].values()) == self.wanted(register)
                        for register in {*self.held, *self.due}))

    def write(self, bundle):
        self.version = bundle["to"]
        for match in bundle["del"]:
            self.table.pop(match, None)
            if fact := registers.fact(match):
                self.rules_of(fact).pop(match, None)
        for rule in bundle["add"]:
            match = rule.partition(" actions=")[0]
            self.table[match] = rule
            if fact := registers.fact(rule):
                self.rules_of(fact)[match] = fact

    def alters(self, bundle):
        """Both replicas may repair one edit, and the second then writes what is there."""
        return bundle["del"] or any(not self.wrongs or self.table.get(rule.partition(" actions=")[0]) != rule
                                    for rule in bundle["add"])

    def apply(self, bundle):
        """One of Tern's bundles. Only an edit by hand that it has yet to repair excuses a wrong table."""
        check, group, time = self.verdicts.check, bundle["to"], bundle["time_us"]
        where = (self.switch, "at", time, "from", bundle["from"], "to", group)
        check("forward-only", "bundles" if self.version or not self.highest else "first bundles after a restart",
              bundle["from"] == self.version and group >= self.highest, *where, "after", self.version, self.highest)
        if group > self.last_group or group == self.version and self.alters(bundle) and not self.wrong:
            check("prefix", "bundles of no new committed group", False, *where)
        self.highest = max(group, self.highest)
        self.write(bundle)
        # A fill is whole, unless a second edit came after the controller had read the table without its version.
        fills = not bundle["from"] and not self.raced
        if self.base_rules is None:
            self.base_rules = dict(self.table)  # The first fill precedes every tenant.
        if self.switch != self.history.setup.spare:
            base = self.base_rules.keys()
            # Only the repair of an edit may delete a table and write it again, in one bundle.
            deleted = base & bundle["del"]
            kept = base <= self.table.keys() if fills else not deleted or self.wrongs and deleted <= self.table.keys()
            check("never-flushed", "bundles", kept, *where, "lost base rules")
        while self.position < len(self.timeline) and self.timeline[self.position].group <= group:
            change = self.timeline[self.position]
            self.due[change.register], self.arrivals[change.group] = change, time
            self.unjudged.add(change.register)
            self.position += 1
        if self.wrong and self.is_right():
            self.mend(time)
        while self.unjudged and (fills or not self.lacking):
            self.compare(self.unjudged.pop(), time, where)

    def rules_of(self, fact):
        change = self.history.changes.get(registers.change_of(fact[0]))
        register = change.register if change else "unknown"
        self.unjudged.add(register)
        return self.held[register]

    def wanted(self, register):
        change = self.due.get(register)
        return registers.facts(change, self.switch, self.history.setup.tunnel_ips) if change else []

    def compare(self, register, time, where):
        change, held = self.due.get(register), sorted(self.held[register].values())
        wanted = self.wanted(register)
        if held == wanted and not (change and change.sends and time < change.sends[0].start):
            self.verdicts.check("prefix", "registers compared after a bundle", True)
            return
        promise = "never-flushed" if register.startswith("still") and len(held) < len(wanted) else "prefix"
        self.verdicts.check(promise, "registers compared after a bundle", False, *where, self.history.during(time),
                            register, "should have", len(wanted), "rules of change", change and change.number,
                            "and has", len(held), "of", {registers.change_of(fact[0]) for fact in held})
