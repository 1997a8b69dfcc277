"""For each promise, the cases that were put to it and those that broke it."""

from collections import Counter, defaultdict

PROMISES = {
    "saved": "acknowledged changes are in the order, where their answers said",
    "one-order": "input controllers give the same groups",
    "all-or-nothing": "changes are whole in the order and in reads",
    "not-applied": "a refused change or a dry run is never applied",
    "linearizable": "reads, writes and if_revision agree with one order, in real time",
    "idempotent": "a retry gets the first answer and applies nothing",
    "views": "every kind of read sees every acknowledged change",
    "conditions": "If-Match and If-None-Match are obeyed, and of several writers with one tag, one wins",
    "dry-runs": "a dry run leaves no trace",
    "refusals": "a 429 says when to return, and that works",
    "tokens": "a token works until it is revoked, and never again",
    "no-majority": "a node without a majority decides nothing, and refuses",
    "safe-return": "a node with an old or empty disk makes no majority",
    "prefix": "after each bundle, a table is that of the group it names",
    "forward-only": "versions never go back",
    "never-flushed": "rules that should stay are never removed",
    "delivered": "every saved change reaches every affected switch",
    "bounded-delay": "within 10 s of the first sending",
    "load-delay": "the load's changes too are saved, and called installed within 10 s",
    "installed": "never said before every affected switch has logged the change",
    "pending": "a wait that ran out names every switch that lacks the change",
    "repairs": "an edited or emptied table is repaired or reported within 2 s, and repaired within 10 s",
    "status": "the status and traces call no switch good that is not",
    "figures": "a figure in the status is true, or is marked as a bound, or is left out",
    "fair": "beside bullies, a modest tenant is prompt and never refused, and equal bullies get equal shares",
    "events": "one event for each change, a second if it was late, and only a tenant's own",
    "evidence": "the record is complete, and no controller died unasked",
}
SHOWN = 8
PASSED, FAILED, INCOMPLETE = range(3)


class Verdicts:
    def __init__(self):
        self.cases = defaultdict(Counter)
        self.notes = defaultdict(list)
        self.broken = defaultdict(list)

    def check(self, promise, case, holds, *evidence):
        self.cases[promise][case] += 1
        if not holds:
            self.broken[promise].append(f"{case}: {' '.join(map(str, evidence))}"[:700])

    def merge(self, other):
        for promise, cases in other.cases.items():
            self.cases[promise].update(cases)
        for promise, notes in other.notes.items():
            self.notes[promise] += notes
        for promise, findings in other.broken.items():
            self.broken[promise] += findings

    def verdict(self, promise):
        return "BROKEN" if self.broken[promise] else "held" if self.cases[promise] else "UNTRIED"

    def any_is(self, verdict):
        return any(self.verdict(promise) == verdict for promise in PROMISES)

    def lines(self):
        for promise, meaning in PROMISES.items():
            yield f"{self.verdict(promise):8}{promise}: {meaning}"
            for case, count in sorted(self.cases[promise].items()):
                yield f"{count:>18,}  {case}"
            yield from (" " * 20 + note for note in self.notes[promise])
            if self.broken[promise]:
                yield f"        {len(self.broken[promise]):,} violations, beginning with:"
                yield from ("        ! " + finding for finding in self.broken[promise][:SHOWN])
