# After a migration, a server's large datagrams through a floating IP wait for its client

Status: fixed

**Found by** the tester of the packet fixes, as a cost of [closing ports to fragments](fragments-open-closed-ports.md).

**How it showed.** A server streamed 3,000-byte datagrams to a silent client through its floating IP, and was migrated. No more arrived, though all groups were open.

**Cause.** Its new switch can claim only that a fragment opens a flow. The gateway knows that the outside opened it, and refuses.

**Fix.** The server's switch also tries the first fragment as a reply, and notes a success in that frame's source MAC. A claim would not do, as the tracker gives
all fragments that of the last. The gateway lets a marked fragment go, and sends it and the later ones to its tracker again, which holds those until it comes.
So each datagram needs both the egress rule and today's ingress rule. Older gateways ignore the mark.

**A mistake on the way.** The first fix let all such fragments through the gateway. The tester of the last fixes showed that revoking the server's ingress rule then
no longer stopped the stream, and it was undone.

**What is left.** A server with no egress rule still [waits for its client](connection-stalls-when-both-ends-forget.md). On the user-space datapath, so does one whose client
is another guest, if both run on the gateway: their fragments would need a seventh visit to the tracker, and six are allowed.

**Test.** `GatewayMemoryTest.aServerThatHasMigratedGoesOnInFragmentsUntilItsRuleIsRevoked`. It fails without the fix.
