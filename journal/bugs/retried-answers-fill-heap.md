# Clients that timed out and retried ran an input controller out of memory

Status: fixed

**Found by** the tester of overload.

**How it showed** 48 clients retried a short change with an answer of 9 MB. The heap grew by 65 MB a second, with nothing counted.

**Cause** Answers waited for the tenant's worker uncounted, and were printed although their clients had left.

**Fix** An answer is counted in the `RequestMemory` from when it is queued, may be evicted there, and is let go when its client leaves.

**Test** `HeldBytesTest.answersThatWaitToBePrintedAreCountedAndDroppedWhenTheirClientsLeave`, which failed without the fix.
