# The agent deprecates a guest's only IPv6 address

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed.** A guest had privacy addresses on, and ran `dhclient -6`. After two minutes it sent from a container bridge's address, and all its new IPv6 was dropped. No release had this.

**Cause.** [An earlier fix](agent-restart-leaves-random-address.md) deprecated the prefix for any guest that draws addresses and holds a lease. But SLAAC and DHCPv6 can give the very same address.

**Fix.** The prefix is deprecated only once the guest has solicited from a drawn address, when it is dark anyway. A guest that knows its neighbours would not solicit, so each advertisement comes with a ping from an address that nobody has.
At first that address resembled the port's, so dhcpcd's guest answered from the right one and stayed dark.
To stop offering SLAAC instead would let the shared address expire.

**Cost.** Such a guest gets a ping each minute.

**Test.** `AdvertiserTest.aGuestWithALeaseIsToldToPreferThatOnlyOnceItSendsFromADrawnAddress`.
