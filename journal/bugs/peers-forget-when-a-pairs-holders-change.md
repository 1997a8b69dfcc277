# When a pair's holders change, its idle flows do not survive a migration

Status: open

**Found by** reading [the fix for heirs of a pair](flows-of-a-pair-pass-to-its-heir.md), which caused it. Release 0.6.0 carried these packets, and also gave them to heirs.

**How it showed.** An appliance had an idle flow. A standby got the same pair, and then the appliance's switch forgot the flow. No answer passed until the appliance sent again.

**Cause.** Peers and gateways know an address by the last guest to come to its pair, and vouch for nothing once that is another. So they forget when a holder comes, when the last to come leaves, and when a holder gains any other pair.
All IPv6 ranges of a network count as one pair. The answers are then unproven, and the holder's own memory is all that passes them. These wait until it sends:

- Its switch has forgotten too, or the address has moved to another holder.
- The other end is such an address too, and its holders have changed.
- The answer is in fragments.
- It comes through a router's address, and is neither TCP, UDP nor ICMP.

**Fix.** [The plain case](pairs-fix-lost-answers.md) is fixed. The rest needs an order in place of an identity: a peer would remember the highest tenure, and vouch towards each port whose own is no higher.
The frame has no room for that number, so the sender would compare it for each copy, after its filter, also on the paths through the agent. Tenures would be stored for each pair. That was not built, for lack of time.

**Test.** `PairHeirsTest.anIdleFlowGoesOnWhenAnotherGuestComesToThePairAndItsOwnSwitchForgets`, which is expected to fail.
