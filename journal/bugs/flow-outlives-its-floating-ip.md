# A guest with no egress rule went on through its router's address when its floating IP was deleted

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed.** A peer outside had called the guest. The guest's next answer left from the router's address, and a peer that follows such a move, as WireGuard does, went on both ways.

**Cause.** The guest's switch still passed those packets as replies, and the gateway made an entry for whatever left.

**Fix.** Nobody can call a router's address, so a reply leaves from it only if it could also open the flow. The guest's switch tries that, and notes it in the frame.

**What is left.** Only egress rules for all ports count in that trial, since reading each client's port would cost a busy server a cache miss for every flow.
Under a narrower rule, the flow [stays shut until the guest has been silent](allowed-flow-blocked-by-revoked-reverse.md).

**Test.** `GatewayTest.anAnswerLeavesThroughTheRouterOnlyIfItCouldOpenTheFlow`. It fails without the fix.
