# A lower controller that missed a member's return needs a restart to follow it

Status: open

**Found by** the fixer of [a related bug](paused-witness-disowns-returned-member.md), in rebuilding a tester's script.

**How it showed.** input-1 was removed. While the lower layers were paused, it came back with the same certificate, and replaced input-0. They did not follow it when they resumed.

**Cause.** `ReceiptKeeper` ignores the calling card of a member that its last card lists as removed. Only another member's card can correct that, and none is left.

**Fix.** None was built. To such a controller, the returned member looks just like a thief of the removed key. [Restart it with the new cluster file](../../docs/recovery.md).

**Test.** `WitnessLinksTest.aWitnessThatMissedAMembersReturnFollowsIt`, which is expected to fail. It runs without TLS.
