# A damaged audit file ends the trail, and no gap is listed

Status: fixed

**Found by** the tester of the input layer's core.

**How it showed.** After one bit flipped in a block's head in the newest file, the trail ended there with no gap. The next start cut off all the good blocks behind it. A file that was emptied or deleted left no gap either.

**Cause.** A reader stopped at a bad head, and a search noticed that only by the file's length, if another file followed.

**Fix.** A reader goes on at the next whole head. A search lists a gap wherever groups are skipped, up to the last that the trail has written. A start cuts at damage only if the log brings those groups back.

**Cost.** None.

**Test.** `AuditTrailTest.aFlippedBitInTheNewestFileCostsOneBlockWhichIsAGap` and `aFileThatIsEmptiedOrDeletedIsAGap`.
