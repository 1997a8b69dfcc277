# A member that was replaced while it hung woke, and voted saved changes away

Status: fixed

**Found by** the tester of the known bugs.

**How it showed.** input-1 hung, and another input-1 was started elsewhere. That one and input-0 saved changes, and crashed. The first woke
and elected a leader with input-2, and the changes were gone.

**Cause.** The gate's proof bounds what the former self has promised. It assumed that the former self had ended.

**Fix.** `MemberLives`: a process whose gate is shut draws a higher number for its name. A link's hello carries it. The peer saves it before it
reads on, refuses lower ones, and tells its other peers ahead of its next vote or acknowledgement. Every majority with the old process
includes a peer from the new one's proof. A member that has lost its disk learns the numbers again from the hellos of its own proof. The old
process drops out and says why. It does not exit, since a supervisor would restart it, and the two would take turns.

A crash keeps the life, so two processes share one only if a machine is cloned with its memory. No tie-break helps there, as it might choose
the one that knows less: that is [a rollback](rolled-back-machine-votes-away-change.md).

**Test.** `ReplacementTest.aMemberThatOnlyHungHasNoVoteWhenItWakes` on real members, and `GateSimulationTest` with processes that wake at
any time; `withoutLivesItDoes` shows the loss. Spin searched three and five members with such a process (2.7 and 22 million states), and loses
an entry without lives, and with five if they are not passed on. `tools/mutants` removes three parts.

**Cost.** Each peer syncs a small file when a member reboots. A second process puts a silent first one out until that is restarted.
So does a start with the wrong folder: the right one then needs proof. Hellos and rosters have more fields, which older releases ignore.
Their own processes are not fenced.
