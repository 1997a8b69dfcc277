# After a reboot, the input controllers waited for a witness that they never dialed

Status: fixed

**Found by** a full run of CI, in five cases of `NewHistoryTest`. No release had it.

**How it showed.** All controllers restarted with no notes, as after a reboot. Each input controller said for good that it leads nobody until a lower controller has answered, though all of those ran.

**Cause.** [The wait for a witness](../failing-closed.md) held back the hearings that had been postponed while unknown witnesses could still call. Only a hearing dials the witnesses, so none could answer.
Any change in the list of witnesses began a hearing too, which hid it in the other tests.

**Fix.** A member that needs a witness dials at once.

**Test.** `FailingClosedTest.afterARebootTheyAskTheKnownWitnessesThoughNoOtherCalls`, which failed without the fix.
