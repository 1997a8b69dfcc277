# A revert brought a guest back without its lock and limits, if a later port had the name

Status: fixed

**Found by** two testers, in 0.8.0.

**How it showed.** An operator quarantined a port and deleted it. The tenant made a port of that name. An operator's revert then bound the old guest again, enabled, unlocked and unlimited.

**Cause.** Restraints came from whatever had the name, while the interface id came from the earlier port.

**Fix.** [They follow the interface id](../revert.md#restraints-follow-the-guest). A port that gets a guest back has the strictest of that guest's latest restraints, and of those of the name's bearers since.

**Test.** `RevertPlanTest.aNamesakeLiftsNoLockOrLimit` and `aGuestKeepsTheLimitsThatItHadUnderAnotherName`, and `RevertModelTest`.
