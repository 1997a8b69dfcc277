"""Judges the figures in the status: the newest group, what is left out, and how far behind a switch is."""

from bisect import bisect_left, bisect_right
from itertools import accumulate

from judge_answers import REFUSES_AFTER
from judge_status import NOTICE
from judge_tables import timelines
from judge_timing import NEVER


def judge(history, arrivals, verdicts):
    changes = sorted(history.committed(), key=lambda change: change.group)
    groups, timeline = [change.group for change in changes], timelines(history)
    last_sent = list(accumulate((change.sends[0].start for change in changes), max))
    acks = sorted((change.acks[0].end, change.group) for change in changes if change.acks)
    newest = list(accumulate((group for _, group in acks), max, initial=0))
    newest_before = lambda time: newest[bisect_left(acks, (time,))]
    for line in history.lines["status"]:
        if line.status != 200:
            continue
        where = (line.node, "at", line.start, "said", line.committed, "and", line.installed, history.during(line.start))
        if line.at_least:
            verdicts.check("figures", "outages that were claimed", any(
                fault.start < line.end and line.start < fault.end for fault in history.windows("fault")), *where)
        if None in (line.committed, line.installed):
            verdicts.check("figures", "answers that left a figure out, and said why", line.at_least, *where)
        if line.committed is None:
            continue
        count = bisect_right(groups, line.committed)
        verdicts.check("figures", "newest groups that were not too high", (line.installed or 0) <= line.committed
                       and (not count or last_sent[count - 1] <= line.end), *where)
        # A node that has lost its majority may believe for so long that it still serves.
        if not line.at_least:
            known = newest_before(line.start - REFUSES_AFTER)
            verdicts.check("figures", "newest groups that were not too low", line.committed >= known,
                           *where, "long after", known)
        # Changes that are only on their way need not count yet.
        overdue = newest_before(line.start - NOTICE)
        for switch, lag in line.lags.items():
            if lag is not None and switch != history.setup.spare:
                held = bisect_right(timeline[switch], min(line.committed - lag, overdue), key=lambda change: change.group)
                group = held and timeline[switch][held - 1].group
                verdicts.check("figures", "lags that were not too low",
                               not held or arrivals[switch].get(group, NEVER) <= line.end,
                               switch, "is", lag, "behind, but lacks", group, *where)
