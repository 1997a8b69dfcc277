# A sender that lags past the end of a second migration loses packets

Status: open

**Found by** the developer of the rules, by reading.

**How it showed.** The first source stops relaying when the second migration ends, though a sender that is cut off may still send there.

**Cause.** A port has one `migrated_from`, and the second migration's end replaces it.

**Fix.** No attempt yet. It needs a list of former switches, or a wait before the second migration ends.

**Test.** `GuestsTest.aSenderThatLagsPastTheEndOfASecondMigrationLosesNothing`, which is expected to fail. It looks at the first source's rules, and
counts no packets.
