# A dead gateway was never replaced while the leader heard no chassis controller

Status: fixed

**Found by** the tester of the logical and chassis layers. The tester of overload found it too.

**How it showed.** With the leader cut off from the chassis layer alone, a killed gateway still had its tenants after 40 s.

**Cause.** Failover, the end of migrations and settling ran only on the leader, and all three need the chassis controllers' reports.

**Fix.** A member's `/status` says whether it is `deaf`. A follower that has such a duty to do asks the leader, and steps in if that is deaf or does not answer. Stepping in after a longer wait alone was rejected: a follower that hears only a replica which cannot reach the gateway would fight the leader over it for good.

**Test.** `DutiesTest.followersReplaceADeadGatewayWhileTheLeaderHearsNoChassisController`, which failed without the fix.

**Cost.** Under load, each follower asks for the leader's `/status` about four times a second.
