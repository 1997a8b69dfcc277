# A refused export of seven resources was saved in part

Status: fixed

**Found by** the tester of the clients.

**How it showed.** One port of an edited export had too many address pairs. The other six resources were saved.

**Cause.** An export was halved on nearly any 413, until the faulty operation stood alone.

**Fix.** Only a refusal that advises splitting splits. Before the first part is sent, the cluster's own parser checks the whole file. The advice is
recognised by its words, since older releases have no problem type for it.

**Test.** `ApplyCommandTest.onlyARefusalOfTheWholeChangesSizeSplitsIt` and `aMistakeInTheLastPartIsFoundBeforeTheFirstIsSent`. Both fail without the
fix.
