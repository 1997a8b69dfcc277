# A member that a full disk stops does not always name its folder

Status: fixed

**Found by** `InputFaultsTest`, which failed once.

**How it showed.** The last words were only "No space left on device".

**Cause.** Only the log's and the snapshots' writes named the folder. The new file of certificates is written just after a start, and so was sometimes the first to fail.

**Fix.** The small files' writes end the process with the same words.

**Test.** `InputFaultsTest.aFullDiskStopsThatControllerOnly`, which meets this case only by a race.
