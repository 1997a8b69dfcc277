# A replaced machine that booted again stopped a cluster that had a majority

Status: fixed

**Found by** the tester of the core.

**How it showed.** input-2 had been started elsewhere, and served with input-0 while input-1 was down. The old machine booted, and its unit started
the controller. Every change was refused until input-1 was back.

**Cause.** The new process's higher [life](second-process-votes-away-change.md) was believed at its hello. That put the working member out, and
neither could get proof without input-1.

**Fix.** A peer turns a higher life away, unlearnt, while another process of that name has been heard within ten election timeouts. To the gate
that is a lost link, so its proofs are as they were. If the working process falls silent for that long, the other still takes its name.

**Test.** `ReplacementTest.aSecondProcessDoesNotPutOutOneThatAnswers` (`tools/mutants 1 keeping-a-name-in-use`).

**Cost.** A replacement that starts within seconds of the first process's hanging waits for the rest of them.
