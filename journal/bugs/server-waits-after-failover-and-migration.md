# After a failover and then a migration, a TCP server's data waits until its client outside sends again

Status: open

**Found by** the tester of the fixes for guests.

**How it showed.** The gateway failed over, the client sent a bare ACK, and the server migrated before it had sent anything. Its data was then dropped until the client sent. The server had no egress rule for it. Release 0.6.0 let it pass.

**Cause.** A gateway now passes an unproven TCP reply only if it has seen a handshake or a vouched reply. That stops [a revoked client's segments](revocation-goes-by-a-guess.md), which look just the same to both switches.

**Fix.** None. It is a trade: the leak was held to be worse than the wait. Handing connections over in a migration would end both, and was not built.

**Test.** `OpenersTest.aServerSpeaksFirstAfterAFailoverAnAckAndAMigration`, which is expected to fail. The packet model's `KnownFaults` lets such a packet be lost.
