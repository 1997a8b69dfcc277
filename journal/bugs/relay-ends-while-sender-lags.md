# A sender that lagged for over a minute after a migration lost all its packets

Status: fixed

**Found by** the audit of 0.4.0.

**How it showed.** It was a stated limit, though the manual also said that no packet is lost.

**Cause.** After a minute Tern ended the source's relay whichever switch was late. The limit was meant for a source that has been switched off.

**Fix.** After that minute it gives up only if the source itself is out of reach.

**Test.** `LiveMigrationTest.aSenderThatLagsOverAMinuteLosesNothingWhileTheSourceRuns`, which runs on request. It fails without the fix.

**Cost.** While any switch of the tenant is away, a running source keeps the tenant's rules. Patching `migrated_from` to `null` ends that.
