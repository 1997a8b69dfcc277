"""Judges when changes reached the switches: against the bound, and against each word that they had."""

from bisect import bisect_right

from record import SECOND
from registers import BALLAST_GROUPS, span

BOUND = 10 * SECOND
NEVER = float("inf")
BULK_LANE = 2048


def delays(history, arrivals, verdicts):
    """`arrivals[switch][group]` is when the switch logged that group, or a later one."""
    outages, stalls, faults = (history.windows(state) for state in ("outage", "stalled", "fault"))
    worst = {}
    for change in history.changes.values():
        if change.style != "insistent" or not change.sends:
            continue
        end = min((send.end for send in change.sends if send.status in (200, 412)), default=NEVER)
        start = change.sends[0].start
        if change.group:
            overlaps = lambda window, time: window.start < time and start < window.end
            times = {switch: arrivals[switch].get(change.group, NEVER) for switch in change.affected}
            end = max([end] + [time for switch, time in times.items()
                               if not any(switch in stall.nodes and overlaps(stall, time) for stall in stalls)])
        case = "changes during a fault" if any(w.start < end and start < w.end for w in faults) else "changes in a calm"
        for outage in outages:
            if outage.start < min(end, start + BOUND) and start < outage.end:
                start, case = outage.end, "changes during a larger outage, timed from its end"
        refusals = [send.end for send in change.sends if send.status == 429 and start < send.end < end]
        if overloaded := [time for time in refusals if any(w.start < time < w.end for w in history.windows("overloaded"))]:
            start, case = max(overloaded), "changes under overload, timed from their last 429 in it"
        verdicts.check("bounded-delay", case, end - start <= BOUND, "change", change.number, "took",
                       (end - start) / SECOND, "s, or", (end - max(refusals, default=start)) / SECOND,
                       "s from the last of", len(refusals), "429s", history.during(start),
                       end - start > BOUND and history.strain(start, end))
        worst[case] = max(worst.get(case, (0, 0)), (end - start, start))
    for case, (delay, start) in sorted(worst.items()):
        verdicts.notes["bounded-delay"].append(f"worst of {case}: {delay / SECOND:.2f} s {history.during(start)}")


def words(history):
    """Each time that the API said whether a change was installed: source, change, line and word."""
    for send in history.lines["send"]:
        if send.group:
            yield "answers", history.changes[send.number], send, send.installed
    for ask in history.lines["ask"]:
        if ask.status == 200:
            yield "group queries", history.changes[ask.number], ask, ask.installed
    by_revision = {change.acks[0].revision: change for change in history.committed() if change.acks}
    for page in history.lines["events"]:
        for _, revision, installed in page.events:
            if revision in by_revision:
                yield "events", by_revision[revision], page, installed


def beside_large(history, arrivals):
    """By number: the large changes, and those that were saved after one and before it had reached its switches."""
    result, small = {}, sorted(history.committed(), key=lambda change: change.group)
    groups = [change.group for change in small]
    arrived = lambda change: max((arrivals[switch].get(change.group, NEVER) for switch in change.affected), default=0)
    for before, large in zip(history.order["bulky"], history.order["bulky"][1:]):
        if (before.ballast + large.ballast) * len(BALLAST_GROUPS) > BULK_LANE:
            result[large.number] = ", of a large change"
            first = bisect_right(groups, large.group)
            for change in small[first:first + 200]:
                if arrived(change) < arrived(large):
                    result.setdefault(change.number, ", of a change that passed a large one")
                elif change.acks and change.acks[0].start < arrived(large) and change.affected & large.affected:
                    result.setdefault(change.number, ", of a change behind a large one")
    return result


def claims(history, arrivals, verdicts):
    stalls, again = history.windows("stalled"), history.windows("registered again")
    spoilt, beside = history.windows("spoilt"), beside_large(history, arrivals)
    for source, change, line, installed in words(history):
        if not change.group:
            continue
        if change.style == "bystander" and source == "answers":
            verdicts.check("installed", "waits that a paused switch of other tenants did not hold up", installed, line)
        affected = change.affected
        if getattr(line, "tenant", None):  # A tenant's event speaks for that tenant's part.
            before = history.order[change.register][change.index - 1]
            affected = affected & {*change.places[0], *before.places[0]}
        lacking = {switch for switch in affected if arrivals[switch].get(change.group, NEVER) > line.end}
        within = lambda windows: any(w.start <= line.end <= w.end and lacking & set(w.nodes) for w in windows)
        if source == "group queries" and any(w.start <= line.start <= line.end <= w.end and affected & set(w.nodes)
                                             for w in spoilt):
            verdicts.check("installed", "denied for an old change to a table that is known to be wrong",
                           not installed, line, history.during(line.end))
        if not installed and getattr(line, "waited", False):
            named = isinstance(line.pending, list)
            complete = lacking <= set(line.pending) if named else line.pending is not None and len(lacking) <= line.pending
            verdicts.check("pending", "waits that ran out, and blamed some switch", line.pending, line, history.during(line.end))
            left = lacking - span(change.places)
            verdicts.check("pending", ("names" if named else "counts") + (
                ", with a switch that the change leaves" if left else "" if lacking else ", with no switch lacking it"),
                complete, sorted(lacking), "lacked group", change.group, line, history.during(line.end))
        if installed:
            source += beside.get(change.number, "")
            verdicts.check("installed", "said so: " + source, not lacking, sorted(lacking), "lacked change",
                           change.number, "of group", change.group, "at", line.node, line.end, history.during(line.end))
        elif within(again):
            verdicts.check("installed", "rightly denied for a paused switch that was registered again", True)
        elif within(stalls):
            verdicts.check("installed", "rightly denied for a stalled switch", True)
