"""Judges how soon wrong tables were repaired, and what the status and traces said of switches meanwhile."""

from bisect import bisect_left, bisect_right
from collections import defaultdict, namedtuple
from itertools import accumulate

from judge_timing import BOUND, NEVER
from record import SECOND

NOTICE = 2 * SECOND

# A switch that is not good, as any node must know that has come as far as the group.
Bad = namedtuple("Bad", "switch why start end group")


def judge(history, arrivals, verdicts):
    # A node with an empty disk counts no switches, and so calls none good.
    answers = sorted((line for line in history.lines["status"] if line.status == 200 and line.switches),
                     key=lambda line: line.start)
    starts = [line.start for line in answers]

    def overdue(bad):
        """The answers that must list it."""
        return [line for line in answers[bisect_left(starts, bad.start + NOTICE):bisect_left(starts, bad.end)]
                if line.end < bad.end and (line.committed or line.own) >= bad.group]

    repairs(history, overdue, verdicts)
    bad_switches = [bad for bad in badness(history, arrivals) if bad.end - bad.start > NOTICE]
    due = defaultdict(dict)
    for bad in bad_switches:
        for line in overdue(bad):
            due[bad.switch, bad.why].setdefault(id(line), (line, bad))
    for (switch, why), lines in due.items():
        for line, bad in lines.values():
            listed = lists(line, switch)
            verdicts.check("status", f"answers that had to list a switch: {why}", listed, *(() if listed else (
                line.node, "omitted", switch, "at", line.start, "after", (line.start - bad.start) / SECOND, "s",
                history.during(line.start), history.strain(bad.start, line.end))))
    progress(history, arrivals, answers, verdicts)
    traces(history, arrivals, bad_switches, verdicts)


def lists(status, switch):
    return f"<{switch}>" in status.listed


def badness(history, arrivals):
    for wrong in history.lines["wrong"]:
        yield Bad(wrong.switch, "empty" if wrong.how == "restart" else "edited", wrong.start, wrong.end, 0)
    for window in history.windows("silent"):
        for switch in window.nodes:
            yield Bad(switch, "paused or dead", window.start, window.end, 0)
    for change in history.committed():
        for switch in change.affected - {history.setup.spare} if change.acks else ():
            yield Bad(switch, "behind", change.acks[0].end, arrivals[switch].get(change.group, NEVER), change.group)


def repairs(history, overdue, verdicts):
    worst = {}
    for wrong in history.lines["wrong"]:
        start, slow = wrong.start, wrong.end - wrong.start > NOTICE
        lines = overdue(Bad(wrong.switch, "", wrong.start, wrong.end, 0))
        reported = all(lists(line, wrong.switch) for line in lines)
        case = f"{wrong.how}, " + ("reported" if lines else "with no status to ask" if slow else "repaired in 2 s")
        for window in sorted(history.windows("outage") + history.windows("stalled"), key=lambda window: window.start):
            if (window.state == "outage" or wrong.switch in window.nodes) and \
                    window.start < min(wrong.end, start + BOUND) and start < window.end:
                start = window.end
        verdicts.check("repairs", case, reported and wrong.end - start <= BOUND, wrong,
                       "reported" if reported else "not reported", history.during(wrong.start),
                       slow and history.strain(wrong.start, wrong.end))
        when = "outside an outage" if start == wrong.start else "from the end of an outage or a stall"
        worst[when] = max(worst.get(when, (0, 0)), (wrong.end - start, wrong.start))
    for when, (delay, start) in sorted(worst.items()):
        verdicts.notes["repairs"].append(f"slowest repair {when}: {delay / SECOND:.2f} s {history.during(start)}")


def progress(history, arrivals, answers, verdicts):
    """`installed` in the status speaks for every group up to it. A deleted switch is not waited for."""
    changes = sorted(history.committed(), key=lambda change: change.group)
    groups = [change.group for change in changes]
    last = list(accumulate((max(((arrivals[switch].get(change.group, NEVER), switch, change.group)
                                 for switch in change.affected - {history.setup.spare}), default=(0,))
                            for change in changes), max))
    for line in answers:
        if count := bisect_right(groups, line.installed or 0):
            verdicts.check("status", "groups called installed", last[count - 1][0] <= line.end,
                           line.node, "said", line.installed, "at", line.end, "before", last[count - 1])


def traces(history, arrivals, bad_switches, verdicts):
    wrong = defaultdict(list)
    for bad in bad_switches:
        if bad.why != "behind":
            wrong[bad.switch].append(bad)
    for view in history.lines["view"]:
        if view.how == "trace" and view.change:
            switches = view.change.places[view.tenant]
            lacking = [switch for switch in switches if view.change.ends_group
                       and arrivals[switch].get(view.change.group, NEVER) > view.end]
            lacking += [bad for switch in switches for bad in wrong[switch]
                        if bad.start + NOTICE < view.start and view.end < bad.end]
            if view.installed or lacking:
                verdicts.check("status", "traces that said installed" if view.installed else "traces that rightly did not",
                               not (view.installed and lacking), lacking, view.node, view.start,
                               view.installed and lacking and history.during(view.start))
