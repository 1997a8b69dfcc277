# On cores that other work fills, a change can take over 10 s

Status: open

**Found by** [the audit, and trials with impatient clients](../bound.md#the-audit-on-starved-cores).

**How it showed.** Changes took up to 21 s when the controllers shared a few cores with clients and other work. With the audit at `--scale 0.05` and an idle second cluster on four cores, they took up to 30 s, and some 13 s with no 429.
In an overload in which the leader also died, 429s came after up to 7.2 s.
At CI's size, on four cores beside a build and a test of real switches, three overloads had 429s after up to 12.7, 7.4 and 5.4 s, and a change took 21 s. So CI still gives the audit free cores.

**Cause.** Admission goes by the speed of the last seconds, and [what it has let through cannot be refused](sudden-slowdown-passes-the-bound.md) when the controllers lose their cores.
Each input controller may also have 128 changes on their way to the log at any speed. One that is found large can be refused only once it has come back from there.

**Fix.** None. No admission keeps a bound on time for a process that may not run. Halving the allowance from 256 keeps the bound in the model at 60 changes a second, and not at 25. Impatient clients on cores of their own did no harm.
With busy loops on a quarter of the cores, [a cold 20,000 a second kept the bound](../one-verdict.md#20000-a-second) from the first sending, in one run.

**Test.** `SlowdownsTest.soItIsWhenTheyRunEvenLess`, which is expected to fail.
