# After the leader's clock was behind, the audit trail omitted or deleted changes whose times were right

Status: fixed

**Found by** the tester of the core.

**How it showed** The trail began a new file while the leader's clock was ten minutes behind. A search with `since` then omitted the file before, and listed no gap. With a year behind, every member deleted that file.

**Cause** Searches and expiry take the time in the next file's name as the end of a file. That was the next file's first time.

**Fix** A new file's name is never earlier than anything in the file before. A gap across which the clock went back is listed with its ends in order. Files that 0.4.0 named under such a clock keep their names.

**Test** `AuditTrailTest.aLeadersClockThatIsBehindHidesAndExpiresNothingEarlier` and `aGapAcrossWhichTheClockWentBackIsListed`. Both fail without the fix.
