# A guest on its gateway got no fragmented datagram from outside

Status: fixed

**Found by** the tester of packets.

**How it showed.** On the user-space datapath, with the default MTUs, no datagram of 1,600 bytes or more arrived.

**Cause.** The agent cut the full fragments, and the short last one went straight on. The tracker joins only fragments with one recirculation id
(`ipf_list_key`), and these had two.

**Fix.** All fragments for a filtered port of the gateway itself go through the agent. The kernel's tracker has joined them by then, so the rule
matches nothing there.

**Test.** `GatewayTest.aGuestOnItsGatewayGetsFragmentsThatHaveToBeCut`. It fails without the fix.

**Cost.** On the user-space datapath such fragments need the agent, and are limited to its rate, even if none has to be cut.
