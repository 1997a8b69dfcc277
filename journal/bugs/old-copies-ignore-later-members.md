# Old copies from before a change of members ignore the receipts of the later members

Status: fixed

**Found by** checking whether each loss needs every witness to be away.

**How it showed.** Three members were copied, and cut down to one, which saved a change. All went back to the copies. They elected a leader and served without the change, though the witness was in reach.

**Cause.** A receipt counted only from one of the log's own voters, and not from a sole one, so that old images of former members could not stop the real ones.

**Fix.** A receipt says at which index its giver's members last changed. It also counts if that is later than the last change in the member's own log. An old image's is earlier. A witness takes a receipt only with its giver's certificate, and drops that index if it knows the certificate to be removed.
At first the members ignored all receipts of a removed name. The tester added that name again, and an image from between missed its loss. The index has since gone: [every receipt counts](copy-that-grows-hides-the-loss.md).

**Test.** `WitnessedTest.oldCopiesFromBeforeAChangeOfMembersElectNobody` and `aRemovedMemberThatWasAddedAgainRefutesACopyFromBetween`, and `ReceiptComparisonTest`.
