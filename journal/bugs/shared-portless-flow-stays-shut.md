# One packet of GRE or ESP stops another guest's tunnel through the same router, for as long as that retries

Status: fixed

**Found by** the tester of the fixes for guests.

**How it showed.** A second guest sent one GRE packet to the first one's peer. The first got no answer for the 100 s that were watched. Release 0.6.0 went on.

**Cause.** The flow is [marked as shared](portless-answers-reach-another-guest.md) for the rest of its life, and the first guest's packets keep it alive.

**Fix.** [No such tunnel passes a router's address](portless-answers-reach-another-guest.md) any more, and none through a floating IP is shared.

Another was built first, and undone. The gateway's agent cleared the mark once the second guest had been silent for 20 s (`9cb37d82`). The tunnel then went on, on both datapaths.
But what the host still sent for the second guest reached the first again, and a leak is worse than a lost packet. No time of silence is safe, nor is the second port's deletion: neither tells the host to stop.
To end the flow instead lets the second guest take it over, and get the first one's packets.

**Test.** `GatewayTest.onlyAFloatingIpCarriesAProtocolWithNoPorts`.
