# Fragmented replies never arrive after a server's address passes from a port to the outside

Status: open

**Found by** the tester of the packet fixes, as a gap in [another fix](heirs-fragmented-replies-never-arrive.md).

**How it showed.** A client kept asking from one UDP port, while its server's address left the tenant and came to lead outside. No fragmented answer arrived.

**Cause.** The client's entry keeps the old port's identity. It is renewed only if the packet goes to the MAC that has the address, and the outside has none.

**Fix.** None was built. `HEIR` could also renew it for a packet that is addressed to the way out. A whole reply or another source port mends it.

**Test.** `GatewayMemoryTest.aServerThatHasMovedOutsideAnswersInFragments`, which is expected to fail.
