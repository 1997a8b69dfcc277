"""The record, indexed: each change with its attempts, and each register's changes in committed order."""

from collections import defaultdict
from statistics import mean

from registers import span


class History:
    def __init__(self, lines):
        self.lines = lines
        self.setup = lines["setup"][0]
        self.changes = {change.number: change for change in lines["change"]}
        for change in self.changes.values():
            change.sends, change.commits, change.group = [], [], None
        for send in sorted(lines["send"], key=lambda send: send.start):
            self.changes[send.number].sends.append(send)
        for change in self.changes.values():
            change.acks = [send for send in change.sends if send.group]
        self.groups = {}
        for page in lines["groups"]:
            for number, *content in page.groups:
                self.groups.setdefault(number, content)
        self.order = defaultdict(list)
        for number in sorted(self.groups):
            for change_number, ops in self.groups[number][-1]:
                self.commit(self.changes[change_number], number, ops)
        for changes in self.order.values():
            find_affected(changes)

    def commit(self, change, group, ops):
        change.commits.append((group, ops))
        if change.group is None:
            change.group, change.index = group, len(self.order[change.register])
            self.order[change.register].append(change)

    def committed(self):
        return [change for changes in self.order.values() for change in changes]

    def windows(self, state):
        return [window for window in self.lines["window"] if window.state == state]

    def during(self, time):
        """The last fault to begin before a time, for messages."""
        begun = [window for window in self.windows("fault") if window.start <= time]
        return f"[{(time - begun[-1].start) / 1e6:.2f} s into {begun[-1].nodes[0]}]" if begun else "[before any fault]"

    def strain(self, start, end):
        """How short of cores the machine was, for messages. It excuses nothing."""
        probes = [probe for probe in self.lines["machine"] if start <= probe.time <= end]
        if not probes:
            return ""
        return (f"[{mean(probe.runnable for probe in probes):.0f} threads for {self.setup.cores} cores; "
                f"a sleep ended up to {max(probe.overslept for probe in probes) / 1000:.0f} ms late]")


def find_affected(changes):
    """A change affects the switches that it leaves or reaches, unless its own group undoes that."""
    last_in_group = {change.group: change for change in changes}
    before_group, before_change = set(), set()
    for change in changes:
        after_group, after_change = span(last_in_group[change.group].places), span(change.places)
        change.affected = (before_change | after_change) & (before_group | after_group)
        change.ends_group = last_in_group[change.group] is change
        change.group_affected = before_group | after_group
        before_change = after_change
        if change.ends_group:
            before_group = after_group
