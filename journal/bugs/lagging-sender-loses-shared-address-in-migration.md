# A migration's end lost packets to a shared address

Status: fixed

**Found by** the tester of packets.

**How it showed.** A sender that lagged behind the last step lost them all. With no lag, about one migration in two lost a packet.

**Cause.** Only frames for the port's own MAC were relayed. One for its slot of a shared address was dropped by a switch that did not take itself for
the port's home.

**Fix.** Both switches of a migration take a slot's frames, and then treat them as the port's own.

**Test.** `LiveMigrationTest.aSenderThatLagsAWholeMigrationBehindLosesNothing`. It fails without the fix.

**Cost.** One more rule for each shared address while a migration lasts.
