# A second process takes a working member's name by way of a peer that restarts

Status: open

**Found by** the tester of the log's fixes.

**How it showed.** A replaced machine had booted again, and [was being ignored](rebooted-old-machine-ousts-replacement.md). A third member
restarted, and the working replacement then said that another process had been started. The old machine took its place. Nothing was lost, and the
cluster served afterwards.

A pause of 5 s at another member does the same, since it closes the links, and only open ones keep a name in use. If the third member is down then,
changes are refused until it is back or `trust-disk` is run. No test shows this form. Remembering a closed link would delay every quick reboot,
and was not tried.

**Cause.** The restarted member met the old machine first, saved its higher life, and passed that on.

**Fix.** None. A life that is passed on must be believed, since its process may have its proof by then: spin loses an entry otherwise. A member that
has just started could wait before it takes a new life, but after a power loss every life is new, so each such start would be slower.

**Test.** `ReplacementTest.aSecondProcessDoesNotGetInByAPeerThatRestarts`, which is expected to fail in most runs.
