# A guest with NetworkManager loses IPv6 for a second or two each minute

Status: open

**Found by** the tester of clients and connectors.

**How it showed.** With its port's default `ip6` and no fault, it lost 23 of 1,300 pings, in two gaps a minute apart. With a chosen `ip6` it lost none.

**Cause.** It draws an address by SLAAC, which the agent calls taken, since the port may not send from it. At each advertisement it tries that again. To keep its addresses in order, it removes the leased one and adds it anew.

**Fix.** One was built and undone. The agent offered no more SLAAC to a guest that draws and renews a lease. NetworkManager still tried the address that it knew from the first offer, and 27 of 1,300 pings were lost. That first offer must stay, for guests with no DHCPv6. Fewer advertisements would only make the gaps rarer. Give such a port an `ip6` of your own choice.

**Test.** `AdvertiserTest.aGuestThatHasDrawnAndLeasesIsNotMadeToDrawEachMinute`, which is expected to fail.
