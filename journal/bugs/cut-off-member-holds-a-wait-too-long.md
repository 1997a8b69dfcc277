# A member that was cut off held a wait for 9 s, and not for 5

Status: fixed

**Found by** the runs of [the region](../region.md), and then on one machine.

**How it showed.** In the region, a member that was cut off took 9 s to refuse. On one machine it refused new requests within half a second, in seven cuts. But a change that was saved already, and whose switch confirmed 3.5 s after the cut, got its 504 after 8.5 s.

**Cause.** A wait ends once its member has been out of touch for 5 s. If the switches confirm just before, it goes on to record that in the log, which had 5 s of its own.

**Fix.** The recording gives up by the same rule as its wait. At first it did so for every claim of a stranded member. `OutOfTouchTest` then got `installed: false` from one that had only just come back. The same case now takes 5.0 s. That the region's 9 s had this cause is likely, but not shown.

**Test.** `InstallRecorderTest`, which fails without the fix.
