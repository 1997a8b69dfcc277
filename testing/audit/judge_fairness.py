"""Judges what bullies did to modest tenants, and to each other."""

from collections import Counter

from judge_timing import BOUND, NEVER
from record import SECOND

# From the first sending to the last switch, for a tenant on the bullies' switches and for one on others.
PROMPT = {"beside": 3 * SECOND, "apart": SECOND}
# docs/api.md: a request is refused after 4.5 s at most.
LONGEST_HOLD = 5.5 * SECOND
# Whoever asks first is served first, until the others' requests have arrived.
SETTLING = SECOND


def judge(history, arrivals, verdicts):
    def installed(change):
        return max((arrivals[switch].get(change.group, NEVER) for switch in change.affected), default=NEVER)

    refused = Counter(history.during(send.end).partition(" into ")[2].rstrip("]") for send in history.lines["send"]
                      if send.status == 429 and history.changes[send.number].register in PROMPT)
    verdicts.notes["fair"].append(f"429s to the modest tenants in the whole run: {dict(refused) or 'none'}")
    for window in history.windows("overloaded"):
        refusals = [send for send in history.lines["send"] if send.status == 429 and window.start < send.start < window.end]
        for send in refusals:
            verdicts.check("refusals", "429s under overload that came in time", send.end - send.start <= LONGEST_HOLD,
                           send, history.during(send.start))
        slowest = max((send.end - send.start for send in refusals), default=0)
        verdicts.notes["refusals"].append(f"the slowest 429 of an overload: {slowest / SECOND:.2f} s")
        for change in history.committed():
            if change.register.startswith("bully") and change.acks and window.start < change.acks[0].start < window.end:
                took = installed(change) - change.acks[0].start
                verdicts.check("bounded-delay", "bullies' changes that were accepted under overload", took <= BOUND,
                               took / SECOND, "s", change.acks[0], history.during(change.acks[0].start))
    for window in history.windows("bullied"):
        shares, worst = Counter(), Counter()
        for change in history.changes.values():
            if not change.sends or not window.start < change.sends[0].start < window.end:
                continue
            first = change.sends[0]
            if change.register in PROMPT and first.start + PROMPT[change.register] < window.end:
                took = installed(change) - first.start if change.group else NEVER
                worst[change.register] = max(worst[change.register], took)
                verdicts.check("fair", f"small changes {change.register}", took <= PROMPT[change.register]
                               and all(send.status != 429 for send in change.sends),
                               took / SECOND, "s", change.sends, history.strain(first.start, first.start + took))
            elif change.register.startswith("bully"):
                shares[change.register] += bool(change.acks and window.start + SETTLING < change.acks[0].end < window.end)
                if change.acks:
                    verdicts.check("fair", "bullies' accepted changes, within 10 s", installed(change) - first.start <= BOUND,
                                   (installed(change) - first.start) / SECOND, "s", first)
                if first.start + LONGEST_HOLD < window.end:
                    verdicts.check("fair", f"bullies' requests, answered {first.status} in time",
                                   first.end - first.start <= LONGEST_HOLD, first)
        verdicts.check("fair", "shares within a factor of two",
                       0 < max(shares.values(), default=0) <= 2 * min(shares.values()), dict(shares))
        verdicts.notes["fair"].append(f"the bullies saved {sorted(shares.values())} changes; the slowest small change: "
                                      + ", ".join(f"{took / SECOND:.2f} s {where}" for where, took in sorted(worst.items())))
