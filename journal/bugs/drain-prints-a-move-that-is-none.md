# `drain --force` prints a cancelled migration as a move

Status: fixed

**Found by** the tester of the clients and connectors.

**How it showed.** A port that stayed on hv-0 was listed as moved there from hv-1.

**Cause.** Each written port was taken to come from the drained switch.

**Fix.** Such a port gets a sentence of its own.

**Test.** `ClientCommandsTest.aForcedDrainEndsAMigrationToItsSwitch`.
