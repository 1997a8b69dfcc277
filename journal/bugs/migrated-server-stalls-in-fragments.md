# After a migration, a server's large datagrams through a floating IP wait for its client

Status: open

**Found by** the tester of the packet fixes, as a cost of [closing ports to fragments](fragments-open-closed-ports.md).

**How it showed.** A server streamed 3,000-byte datagrams to a silent client through its floating IP, and was migrated. No more arrived, though all groups were open.

**Cause.** Its new switch can claim only that a fragment opens a flow. The gateway knows that the outside opened it, and refuses.

**Fix.** One was built and undone. It let such fragments through the gateway. The tester of the last fixes then showed that revoking the server's ingress rule no longer stopped
the stream, which is worse. A fix must tell the server's new switch who opened the flow. The stream goes on once the client sends.

**Test.** `GatewayTest.aServerThatHasMigratedGoesOnInFragments`, which is expected to fail.
