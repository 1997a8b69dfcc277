# A locked port, a provider network or a floating IP got a whole revert refused

Status: fixed

**Found by** two testers, in 0.8.0. The floating IP was known.

**How it showed.** A newer port that was locked kept its newer group from being deleted. A tenant's label on a provider network gave a 403, and a segment's new mtu a 409. A floating IP could not go back to a port with no way out.

**Cause.** The plan put every field, and knew none of the state machine's rules.

**Fix.** It leaves out the fields that stay or follow, and makes a network anew if its segment differs. It is then [tried on a copy of the state](../revert.md#what-cannot-come-back), and what is refused of one resource is left and named. From level 10 on, a put that says that it was read may point an existing floating IP at such a port.

**Test.** `RevertPlanTest.aLockedPortKeepsWhatItNeedsAndTheRestComesBack`, `aProviderNetworkBlocksNoRevert` and `aFloatingIpGoesBackToAPortWithNoWayOut`.

**Wrong guesses.** The floating IP was first allowed for reverts only. A group holds plain operations, which then no longer replayed.
