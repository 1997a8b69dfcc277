# With the clock five minutes behind, a second recovery repeated the lost history's numbers

Status: fixed

**Found by** the tester of the known bugs.

**How it showed.** Group ...003 followed the lost ...021, and a deletion was called installed while the switch kept the rules.

**Cause.** A history begins at the clock or at the next number, whichever is higher. Only the clock cleared what was lost.

**Fix.** The state machine is unchanged, so old logs replay as they did and older members agree. The leader chooses the time in the entry
that starts the history (`HistoryOpening`). It clears the kept numbers, and the highest group that the chassis layer reports, by a second's
worth. If the clock trails those by over 10 s, it clears them by a thousand million, plus a random part, since a lost history may have begun from the same state. A report from
beyond the year 2109 is not believed. A lost history that is higher still is [noticed](old-disks-say-installed.md) when it is reported.

The first version took the stride whenever the clock was less than that far ahead. The tester of this fix showed that two quick recoveries then
ran ahead of a right clock, which is all that a restore has to go by, so a restore began below them (`quickRecoveriesKeepCloseToTheClock`).

**Test.** `HistoryOpeningTest.withAnyClockItClearsWhatMayBeLostAndWhatWasSeen`, which fails with the bare clock.

**Cost.** From level 5 none: the entry has no command, and the next takes the clock again. At level 4 the log's time cannot go back, so the
stride is only 650,000 numbers. Audit times there can then be two minutes ahead of the last history's start, and idempotency keys are kept that much longer.
