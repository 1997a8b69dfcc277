# A lower controller that missed a member's return needs a restart to follow it

Status: open

**Found by** the fixer of [a related bug](paused-witness-disowns-returned-member.md), in rebuilding a tester's script.

**How it showed.** input-1 was removed. While the lower layers were paused, it came back with the same certificate, and replaced input-0. They did not follow it when they resumed.

**Cause.** `ReceiptKeeper` ignores the calling card of a member that its last card lists as removed. Only another member's card can correct that, and none is left.

**Failed fix.** A card's list of removed members lapsed after 3 s, as it does for receipts. The controller then followed the returned member. But it also followed a removed key whenever the real members were down, which can take saved changes off the switches. So it was undone.

**Why it stays open.** The controller hears the same in both runs, so no rule of its own can tell them apart. The returned member would have to show a signed word from a former one, and no message carries such a word.
[Restart it with the new cluster file](../../docs/recovery.md). A member that returns with a new certificate, as `tern certs` makes one, is followed.

**Test.** `WitnessLinksTest.aWitnessThatMissedAMembersReturnFollowsIt`, which is expected to fail. It runs without TLS. `aWitnessThatWasPausedFollowsNoRemovedKeyWhileTheMembersAreDown` is the other run.
