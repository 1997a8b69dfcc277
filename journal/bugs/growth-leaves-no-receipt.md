# A change of members leaves no receipt

Status: fixed

**Found by** the tester of [the fix for cold copies](cold-copies-hide-the-loss.md).

**How it showed.** A cluster grew, and saved no change afterwards. The founder's image from just before led alone and gave a 200, with all witnesses in reach.

**Cause.** Only an entry that changed the state got a receipt.

**Fix.** The leader follows each change of members with an empty batch, which gets one. It answers the request only once a witness has that. At first it answered up to a tick earlier; that was seen by reading, and 16 runs that killed the members at the 200 did not hit it.

**Test.** `WitnessedTest.aGrowthWithNoLaterChangeRefutesTheFoundersCopy`, and `aChangeOfMembersIsAnsweredOnlyOnceAWitnessHasItsReceipt` for the wait.
