# One packet of GRE or ESP stops another guest's tunnel through the same router, for as long as that retries

Status: open

**Found by** the tester of the fixes for guests.

**How it showed.** A second guest sent one GRE packet to the first one's peer. The first got no answer for the 100 s that were watched. Release 0.6.0 went on.

**Cause.** The flow is [marked as shared](portless-answers-reach-another-guest.md) for the rest of its life, and the first guest's packets keep it alive.

**Fix.** None was built. The mark should lapse once the second guest is silent. Rules have no clock, since each look-up renews an entry, so the agent would have to do it. The leak was held to be worse. Give the guest a floating IP, or silence both ends of the tunnel until the flow expires.

**Test.** `GatewayTest.aTunnelGoesOnOnceTheGuestThatSharedItIsGone`, which is expected to fail.
