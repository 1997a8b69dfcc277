# A restart of the agent ends a dhcpcd guest's IPv6

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed.** dhcpcd tries its private address again at each advertisement. When the agent was away for that second, the guest kept it, preferred it, and reached nobody.

**Cause.** The agent can refuse an address only while it is probed, and went on offering SLAAC.

**Fix.** A guest that [sends from a drawn address](agent-deprecates-a-guests-own-ipv6.md) and has renewed a lease is told that its prefix is not preferred, until it next solicits a router. So it uses the leased address, whatever else it holds. The next agent inherits that.
The first attempt only stopped offering SLAAC, and forgot that at a restart. It failed.

**Cost.** None.

**Test.** `AdvertiserTest.aGuestWithALeaseIsToldToPreferThatOnlyOnceItSendsFromADrawnAddress`.
