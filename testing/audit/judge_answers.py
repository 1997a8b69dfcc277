"""Judges what the API said, against itself and the committed order."""

import re
from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import accumulate

import registers
from api import NO_ANSWER, NOT_SENT, TRY_AGAIN, UNKNOWN, queue_full
from judge_timing import BOUND
from record import SECOND

# journal/inside-the-layers.md: a member refuses once it has had no leader for 4 s, and no request waits over 8 s.
REFUSES_AFTER = 5 * SECOND
LONGEST_WAIT = 9 * SECOND


def evidence(history, verdicts):
    lines = history.lines
    verdicts.check("evidence", "runs that ended", lines["end"], "it did not")
    missing = sorted(set(range(history.setup.first_group, max(history.groups))) - set(history.groups))
    verdicts.check("evidence", "orders without a gap", not missing, "no node gave groups", missing[:10])
    for line in lines["trouble"]:
        verdicts.check("evidence", "failures of the audit", False, line.text[-600:])
    for window in history.windows("fault"):
        died = [line.nodes for line in lines["died"] if line.fault == window.nodes[0]]
        verdicts.check("evidence", "faults", not died, died, "died in", window.nodes)
    verdicts.notes["evidence"].append(f"{len(lines['shipped'])} running nodes were sent a snapshot; "
                                      f"{len(lines['transfer'])} other transfers were interrupted")
    verdicts.notes["evidence"].append("the machine: " + history.strain(0, float("inf")))
    for deck in lines["deck"]:
        if deck.unplayed:
            verdicts.notes["evidence"].append("no time was left for: " + "; ".join(deck.unplayed))
    seen = set()
    for page in lines["groups"]:
        for number, *content in page.groups:
            if number in seen:
                verdicts.check("one-order", "groups read again at another node", content == history.groups[number],
                               page.node, "differs on group", number)
            seen.add(number)


def outcomes(history, verdicts):
    unknown = Counter()
    for change in history.changes.values():
        statuses = {send.status for send in change.sends}
        if change.acks:
            verdicts.check("saved", "acknowledged changes", change.group == change.acks[0].group,
                           "committed in", change.group, change.acks[0], history.during(change.acks[0].end))
        elif change.style in ("dry run", "invalid", "reused key"):
            verdicts.check("not-applied", change.style, not change.commits, change.sends)
        elif change.style == "insistent" and statuses - set(TRY_AGAIN) or not statuses & set(UNKNOWN):
            case = f"answered {max(statuses - set(TRY_AGAIN) or statuses)}" if statuses - {NOT_SENT} else "not sent"
            verdicts.check("not-applied", case, not change.commits, "committed in", change.group, change.sends)
        else:
            unknown[bool(change.commits)] += 1
        for _, ops in change.commits:
            verdicts.check("all-or-nothing", "changes in the order", ops == change.ops, change.number, ops, "ops")
        final = statuses - set(TRY_AGAIN)
        if change.style == "invalid":
            verdicts.check("not-applied", "invalid, and refused", 200 not in final, change.sends)
        elif change.style in ("once", "insistent") and final:
            fitting = {200, 412} if change.if_revision else {200}
            verdicts.check("saved", "valid changes with a fitting answer", final <= fitting, change.sends)
    verdicts.notes["all-or-nothing"].append(
        f"of changes left with an unknown outcome, {unknown[True]} were applied and {unknown[False]} were not")


def retries(history, verdicts):
    for change in history.changes.values():
        final = [send for send in change.sends if send.status not in TRY_AGAIN]
        answer = lambda send: (send.status, send.group, send.group and send.digest)
        for send in final[1:]:
            late = send.start - final[0].end > 30 * SECOND
            verdicts.check("idempotent", "repeated answers" + (", over 30 s later" if late else ""),
                           answer(send) == answer(final[0]), final[0], send, history.during(send.end))
        if change.commits:
            retried = any(send.status in UNKNOWN for send in change.sends[:-1])
            verdicts.check("idempotent", "committed once" + (", retried after no answer" if retried else ""),
                           len(change.commits) == 1, change.number, "is in groups", change.commits)
        if change.style == "reused key" and final:
            verdicts.check("idempotent", "keys reused for other operations", final[0].status == 409, final[0])


def same_puts(history, verdicts):
    for put in history.lines["same"]:
        verdicts.check("idempotent", "puts that changed nothing, and kept the revision",
                       put.revision == history.lines["same"][0].revision, put, history.during(put.end))


def refusals(history, verdicts):
    """That a 429 applies nothing is judged with the other outcomes."""
    causes = defaultdict(list)
    for kind in ("send", "read", "view", "token", "lock call"):
        for call in history.lines[kind]:
            if call.status == 429:
                verdicts.check("refusals", "429s with a Retry-After",
                               str(call.retry_after).isdigit() and int(call.retry_after) > 0, call)
                causes[re.sub(r"\d+", "N", call.detail)].append(call.retry_after or "0")
    verdicts.notes["refusals"] += [f"{len(waits):,} said, with waits of up to {max(waits, key=float)} s: {cause}"
                                   for cause, waits in sorted(causes.items())]
    outages = history.windows("outage")
    for send in history.lines["send"]:
        if send.status == 429 and not any(
                outage.start < send.end and send.start < outage.end + BOUND for outage in outages):
            verdicts.check("refusals", "429s whose wait leaves time to keep the bound",
                           int(send.retry_after or 0) * SECOND < BOUND, send, history.during(send.end))
    for change in history.changes.values():
        if change.register == "limited" and len(change.sends) == 2 and queue_full(change.sends[0]):
            refused, again = change.sends
            verdicts.check("refusals", "returns, when told, of a tenant that had too many requests waiting",
                           not queue_full(again), refused, again, history.during(again.end))


def linearizability(history, verdicts):
    """The order is known, so each call has a place in it, which must not precede that of any finished call."""
    calls = defaultdict(list)
    revisions = {change.number: change.acks[0].revision for change in history.committed() if change.acks}
    for read in history.lines["read"]:
        if read.status in TRY_AGAIN:
            continue
        change = read.ports and history.changes.get(registers.change_of(read.ports[0][1]))
        whole = (change and change.register == read.register and len(read.revisions) == 1
                 and read.ports == registers.ports(change.number, read.tenant, change.places[read.tenant]))
        verdicts.check("all-or-nothing", "reads", whole, read)
        if whole:
            real = (change.group and change.sends[0].start <= read.end
                    and revisions.setdefault(change.number, read.revisions[0]) == read.revisions[0])
            verdicts.check("linearizable", "reads of a committed change", real, read)
            if change.group:
                calls[read.register].append((read.start, read.end, change.index,
                                             "304s" if read.status == 304 else "reads", read))
    for register, changes in history.order.items():
        for change in changes:
            end = min((ack.end for ack in change.acks), default=float("inf"))
            calls[register].append((change.sends[0].start, end, change.index, "writes", change.sends[0]))
        finished = sorted(calls[register], key=lambda call: call[1])
        ends, floors = [call[1] for call in finished], list(accumulate((call[2] for call in finished), max))
        for start, _, index, case, line in finished:
            earlier = bisect_left(ends, start)
            floor = floors[earlier - 1] if earlier else -1
            verdicts.check("linearizable", case + " in real-time order", index >= floor + (case == "writes"),
                           "place", index, "after", floor, line)
    conditions(history, revisions, verdicts)


def conditions(history, revisions, verdicts):
    by_revision = {revision: history.changes[number] for number, revision in revisions.items()}
    for change in history.changes.values():
        base = by_revision.get(change.if_revision)
        if not base or not base.group:
            continue
        successor = history.order[change.register][base.index + 1:base.index + 2]
        if change.group:
            verdicts.check("linearizable", "if_revision met", change.index == base.index + 1,
                           change.number, "is at", change.index, "but its base at", base.index)
        for send in change.sends:
            if send.status == 412:
                verdicts.check("linearizable", "if_revision failed",
                               successor and successor[0].sends[0].start <= send.end, send)


def tokens(history, verdicts):
    for use in history.lines["token"]:
        if use.status not in TRY_AGAIN:
            verdicts.check("tokens", "uses of a live token" if use.expect == 200 else "uses of a revoked token",
                           use.status == use.expect, use, history.during(use.end))


def minorities(history, verdicts):
    fresh = [change.sends[0] for change in history.changes.values()
             if len(change.sends) == 1 and change.style == "once" or change.sends and change.style == "insistent"
             and all(other.start >= change.sends[0].end for other in change.sends[1:])]
    for promise, state in (("no-majority", "minority"), ("safe-return", "unproven")):
        for window in history.windows(state):
            for call in fresh + history.lines["read"] + history.lines["view"]:
                if call.node not in window.nodes or not window.start <= call.start <= call.end <= window.end:
                    continue
                what = "changes" if call.kind == "send" else "reads"
                hung = (call.status == NO_ANSWER and call.end - call.start > LONGEST_WAIT
                        or call.status == 504 and call.start - window.start > REFUSES_AFTER)
                fate = "left open" if call.status in UNKNOWN else "refused" if call.status in TRY_AGAIN else "decided"
                if call.status != NOT_SENT:
                    verdicts.check(promise, f"{what} {fate}", fate != "decided" and not hung,
                                   call, history.during(call.end))


def first_events(feed, pages, verdicts):
    """Each change's first event, and the changes that are still owed a second. Only over 200 of those excuse a repeat."""
    first, owed, merged_through = {}, {}, 0
    for group, name, installed in (event for page in pages for event in page.events):
        if name is None:
            owed = {other: since for other, since in owed.items() if since > group}
            continue
        due = name not in first or installed and (owed.pop(name, None) or group <= merged_through)
        verdicts.check("events", "events that were due", bool(due), feed, "revision", name, "again")
        if name not in first:
            first[name] = (group, name, installed)
            if not installed:
                owed[name] = group
                if len(owed) > 200:
                    merged_through = max(merged_through, group)
    return list(first.values()), owed


def events(history, verdicts):
    chains = defaultdict(list)
    for page in history.lines["events"]:
        chains[page.feed, page.chain].append(page)
    for (feed, chain), pages in chains.items():
        got, owed = first_events(feed, pages, verdicts)
        if pages[0].tenant:
            for page in pages:
                if page.events:
                    verdicts.check("events", "pages with only the tenant's operations", not page.foreign, page)
            due = Counter(change.group for change in history.order[feed])
        else:
            due = {number: content[1] for number, content in history.groups.items()}
        counts = Counter(event[0] for event in got)
        lost = (feed, chain + 1) in chains
        verdicts.check("events", "cursors that outlasted every fault", not lost, feed, history.during(pages[-1].end))
        if not lost:
            verdicts.check("events", "feeds that owe no second event", not owed, feed, len(owed), "are owed")
        # A chain that was lost may lack the changes that it was still waiting for.
        sure = {event[0] for page in pages if page.end < pages[-1].end - 61 * SECOND for event in page.events}
        last = max(sure, default=0) if lost else float("inf")
        for group in due.keys() | counts.keys():
            if pages[0].first_group <= group <= last:
                verdicts.check("events", "groups with an event for each change", counts[group] == due.get(group, 0),
                               feed, "group", group, "has", counts[group], "events for", due.get(group, 0), "changes")


PARTS = [evidence, outcomes, retries, same_puts, refusals, linearizability, tokens, minorities, events]
