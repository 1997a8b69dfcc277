"""Judges conditional requests. A lock's state is the number of its last write, or None while it does not exist."""

from collections import Counter, defaultdict

import locks
from api import TRY_AGAIN, UNKNOWN
from places import NEVER, place


def met(call, state):
    if not call.header:
        return True
    matches = state is not None and (call.bases == "*" or state in call.bases)
    return matches and not call.weak if call.header == "If-Match" else not matches


def fitting(call, state):
    """The statuses that a call may get in a state."""
    if state is None and call.method != "PUT":
        return {404} if met(call, state) else {404, 412}
    if met(call, state):
        return {200}
    return {304} if call.method == "GET" and call.header == "If-None-Match" else {412}


def terms(call):
    return f"{call.header}: {'*' if call.bases == '*' else 'tags'}" if call.header else "no condition"


def judge(history, verdicts):
    attempts = defaultdict(list)
    for call in sorted(history.lines["lock call"], key=lambda call: call.start):
        if call.number:
            attempts[call.number].append(call)
    order = [number for group in sorted(history.groups) for number in history.groups[group][-2]]
    commits = Counter(order)
    verdicts.check("conditions", "orders that name each write", commits.keys() <= attempts.keys())
    for number, calls in attempts.items():
        last, unsure = calls[-1], any(call.status in UNKNOWN for call in calls)
        due = {0} if last.dry else {1} if last.status == 200 else {0, 1} if unsure and last.status in TRY_AGAIN else {0}
        verdicts.check("dry-runs" if last.dry else "conditions",
                       "conditional writes, applied as often as answered" + ", after no answer" * (unsure > last.dry),
                       commits[number] in due, "applied", commits[number], "times", calls)
    for name in locks.NAMES:
        writes = [attempts[number] for number in order if attempts.get(number) and attempts[number][0].lock == name]
        judge_lock(history, name, writes, attempts, verdicts)
    owners = {}
    for call in history.lines["lock call"]:
        if call.seen:
            verdicts.check("conditions", "tags that stand for one write",
                           call.tag and owners.setdefault((call.lock, call.tag), call.seen) == call.seen
                           and call.number in (None, call.seen), call)


def judge_lock(history, name, writes, attempts, verdicts):
    states = [None] + [None if calls[0].method == "DELETE" else calls[0].number for calls in writes]
    for calls, before in zip(writes, states):
        verdicts.check("conditions", f"writes applied with {terms(calls[0])}", 200 in fitting(calls[0], before),
                       "after", before, calls, history.during(calls[-1].end))
    rivals = defaultdict(list)
    for calls in attempts.values():
        call = calls[-1]
        if call.lock == name and not call.dry and call.header == "If-Match" and call.bases != "*" and not call.weak:
            rivals[tuple(call.bases)].append(call)
    for bases, calls in rivals.items():
        if len(bases) == 1 and len(calls) > 1:
            verdicts.check("conditions", "tags with several writers", sum(call.status == 200 for call in calls) <= 1, calls)

    times = [(0, 0)] + [(calls[0].start, calls[-1].end if calls[-1].status == 200 else NEVER) for calls in writes]
    latest = 0
    for (start, end), calls in zip(times[1:], writes):
        latest = max(latest, start)
        verdicts.check("conditions", "writes in real-time order", end > latest, calls)
    # A refusal and a dry run are reads too. A retry may be given an earlier attempt's answer.
    reads = [(attempts[call.number][0].start if call.number else call.start, call.end,
              lambda i, call=call: call.status in fitting(call, states[i]) and call.seen in (None, states[i]), call)
             for call in history.lines["lock call"]
             if call.lock == name and call.status not in TRY_AGAIN and (not call.number or call.dry or call.status != 200)]
    for call, index in place(times, reads):
        what = "dry runs" if call.dry else "writes" if call.number else "reads"
        verdicts.check("conditions", f"{what} answered {call.status}", index is not None,
                       call, index is None and history.during(call.end))
