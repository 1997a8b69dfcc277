# The test of a leader that removes itself could cut the lines too early

Status: fixed

**Found by** running the log's tests again and again on busy cores. It failed in two runs of seven.

**How it showed.** Two members that were cut off with only the first entry of a change of members could elect nobody, and the test gave up.

**Cause.** The test took the entry after that one for the change's second. But a leader also appends an empty batch there, to get a receipt. The product was right.

**Fix.** The test asks each member which entry it has, and awaits the first one's commit in place of a pause.

**Test.** `ReplicatedLogTest.aLeaderThatIsRemovingItselfConfirmsNoRead`.
