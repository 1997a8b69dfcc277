# Replies in fragments turned a floating IP's flow round at a failover

Status: fixed

**Found by** the tester of the packet fixes.

**How it showed.** After a failover the guest answered first, in fragments. Once it had migrated too, the flow stopped for good, or outlived its revocation.

**Cause.** The new gateway noted that the outside was the opener only from a whole packet. Its entry stayed back to front, and it then vouched wrongly.

**Fix.** Fragments count too. A guest that forged one from two datagrams could only put its own flow under its ingress rules.

**Test.** `GatewayMemoryTest.repliesInFragmentsTellANewGatewayWhoOpenedTheFlow`. It fails without the fix.
