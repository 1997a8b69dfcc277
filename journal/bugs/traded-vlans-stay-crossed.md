# Under Neutron, two networks that traded their VLANs stayed on each other's

Status: fixed

**Found by** a tester of the Neutron driver, in 0.8.0.

**How it showed.** While Tern was away, two projects' networks traded their VLAN ids. Tern then refused each for the other's sake, for good, and a new guest ran on the other project's VLAN.

**Cause.** An external network had no lesser step, so one that was refused stayed as it was. So did one whose deletion was refused, and one that the driver could not translate.

**Fix.** Such a network first takes only its new segment. If that is refused too, or it should be gone, it leaves the shared uplinks, and its guests are dark from the wire until a retry passes. That frees its VLAN for the other.

**Test.** `test_leftovers`, the trade and the refused deletion, and two cases of `test_plan`.
