# A restart of the agent ends a dhcpcd guest's IPv6

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed.** dhcpcd tries its private address again at each advertisement. When the agent was away for that second, the guest kept it, preferred it, and reached nobody.

**Cause.** The agent can refuse an address only while it is probed, and went on offering SLAAC.

**Fix.** A guest that has drawn an address and has renewed a lease is offered no more SLAAC, until it next solicits a router. A new agent learns that afresh, so the window is still open in the half minute after a start of the guest or the agent.

**Cost.** None.

**Test.** `AdvertiserTest.aGuestThatDrawsAddressesAndHoldsALeaseIsOfferedNoMoreSlaac`.
