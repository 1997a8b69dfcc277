# A revoked connection from outside went on after a migration

Status: fixed

**Found by** the tester of packets.

**How it showed.** With SSH in and everything out, a session outlived its rule if the guest had migrated, or its switch had restarted.

**Cause.** The new switch guesses that the guest opened the connection. Between ports the opener's switch corrects that, but a gateway never did.

**Fix.** A floating IP's entry is marked for good once the port's switch has vouched for a reply, or has sent a SYN-ACK during a migration. The
gateway then claims that the outside opened it, and drops what claims the opposite. Marking at an inbound SYN was rejected: a forged SYN would cut a
guest's own connection. An entry with no mark behaves as before, so an upgrade cuts nothing.

**Test.** `GatewayMemoryTest.aRevokedConnectionFromOutsideStopsAfterAMigration` and `aRevokedConnectionStopsThatWasOpenedInTheMiddleOfAMigration`. They fail
without the fix.
