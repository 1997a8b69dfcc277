# `drain --force` left a port that was migrating to the switch, and exited with 0

Status: fixed

**Found by** the tester of the clients.

**How it showed.** A plain drain named the port and advised `--force`. With that it said "It has no ports", and deleting the switch was then refused.

**Cause.** [The fix for migrating ports](drain-ends-migration-early.md) only made the plain drain notice them.

**Fix.** A forced drain gives such a migration up, in the same change as its moves.

**Test.** `ClientCommandsTest.aForcedDrainEndsAMigrationToItsSwitch` failed without that.
