# A connection was cut when its two ends migrated in turn

Status: fixed

**Found by** the tester of the new rules.

**How it showed.** A server migrated, and used the connection only before the last step. After its client had migrated too, the server's data was
dropped until the client sent.

**Cause.** The destination stored a guess that the server had opened the connection. It remembered nothing of incoming TCP until the migration's end,
so the client's claims never corrected that.

**Fix.** Incoming TCP still makes no entry there, but it corrects one that the guest has made.

**Test.** `LiveMigrationTest.aConnectionThatWasUsedOnlyDuringAMigrationSurvivesTheOtherEnds`. It fails without the fix.
