# One packet of GRE or ESP stopped another guest's tunnel through the same router, for as long as that retried

Status: fixed

**Found by** the tester of the fixes for guests.

**How it showed.** A second guest sent one GRE packet to the first one's peer. The first got no answer for the 100 s that were watched. Release 0.6.0 went on.

**Cause.** The flow was [marked as shared](portless-answers-reach-another-guest.md) for the rest of its life, and the first guest's packets kept it alive.

**Fix.** Rules have no clock, since each look-up renews an entry. So they tell the gateway's agent of the second guest's packets, and of the host's that they refuse. It clears the mark after 20 s with none of the former.
It does not end the flow, since the second guest could then take it over and get the first one's packets.

**Cost.** What the host sends for a guest that has been silent so long reaches the first again. None of that guest's packets ever left, so this is the case of one that has sent none. With no agent the flow stays shut.

**Test.** `GatewayTest.aTunnelGoesOnOnceTheGuestThatSharedItIsGone`, which failed without the fix, and passes on both datapaths. `DisputesTest` has the clock.
