# A sender that lags past the end of a second migration loses packets

Status: fixed

**Found by** the developer of the rules, by reading.

**How it showed.** The first source stops relaying when the second migration ends, though a sender that is cut off may still send there.

**Cause.** A port has one `migrated_from`, and the second migration's end replaces it.

**Fix.** From feature level 6, a port keeps its `earlier_sources` too, and all relay until every switch knows where it is. The lagging switch may itself be
an earlier source, so a later one passes on what is relayed to its old seat. A source that is out of reach for a minute is dropped alone.

It could not happen in the manual's order, where step 1 of the second migration waits for the sender. Refusing the second end was rejected: one dead switch
would then stop all of a tenant's second migrations.

**Test.** `LiveMigrationTest.aSenderThatLagsPastTheEndOfASecondMigrationLosesNothing` and `theFirstSourceStillRelaysAfterASecondMigration`, which fail without the fix.

**Cost.** A new field, of at most 15 switches; the oldest gives way. While it is set, a guest may get a packet twice just as a migration ends.
