# A cluster that was shrunk to one member was told to move its only disk away

Status: fixed

**Found by** the tester of the core.

**How it showed.** After `tern members set input-0 --force`, the machine rebooted before its cluster file was replaced. The controller did not start, and its message and the manual said to move the folder away.

**Cause.** Both knew only of a folder from before a growth.

**Fix.** They name both cases, and first the remedy that keeps the data. The refusal stays: an old image from before a growth has the same disk and the same file, and would [lead alone](old-founder-leads-alone.md).
Asking the listed machines would not help, since removed ones have been stopped.

**Test.** `ReplicatedLogTest.aSoleMemberWithAnOldDiskDoesNotLead`, which demands that advice and follows it.
