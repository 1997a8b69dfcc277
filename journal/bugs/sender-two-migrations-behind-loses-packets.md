# A sender that lags past the end of a second migration loses packets

Status: open

**Found by** the developer of the rules, by reading.

**How it showed.** The first source stops relaying when the second migration ends, though a sender that is cut off may still send there.

**Cause.** A port has one `migrated_from`, and the second migration's end replaces it.

**Fix.** None. It cannot happen in the manual's order: step 1 of the second migration is not installed until the sender has caught up, which the
test checks. For an operator who goes on without that wait, it needs a list of former switches in the port, and so a new stored field. Refusing the second
end instead would turn away programs that migrate twice within a second.

**Test.** `GuestsTest.aSenderThatLagsPastTheEndOfASecondMigrationLosesNothing`, which is expected to fail. It looks at the first source's rules, and
counts no packets.
