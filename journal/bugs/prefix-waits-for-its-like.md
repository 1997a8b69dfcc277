# A prefix that nobody had waited for the gateway of another external network

Status: fixed

**Found by** the tester of the core.

**How it showed.** The gateway that had `2001:db8:1000:1::/64` was dead. A tenant of another external network got a 503 for `2001:db8:2000:1::/64`, which said that another tenant had had it. In one change with the release, it got a 409.

**Cause.** A released prefix is kept as a number of 28 bits. Those were its lowest, which pools that are numbered alike share.

**Fix.** From level 8, the number is shifted by a hash of the other bits. Releases from before still count. Two prefixes of different /36s now share a number by a chance of 1 in 2^28. That costs a needless wait, and never a leak. To end it would take another stored format.

**Test.** `DualStackTest.aPrefixDoesNotWaitForItsLikeInAnotherPool`. `aPrefixThatWasReleasedBeforeAnUpgradeStillWaits` guards the upgrade.
