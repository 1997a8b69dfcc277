# A dead member got connections on the strength of an old health check

Status: fixed

**Found by** the tester of load balancers.

**How it showed.** With its agent down, a port was removed from a balancer, died, and joined again. It left `down_members` within a second, with no check.

**Cause.** A hypervisor's results stay in its switch when the agent ends, and the check had the same id as before.

**Fix.** Each member has a round, which is part of the id. It is drawn from the revision when the member joins, gets a seat or ends its drain, and when the check changes.
Ignoring the results of an absent agent was not chosen: an agent is missed only after 5 s, and the checks run in a second process, which can hang alone.

**Cost.** One byte for each checked member, from level 8. One rejoin in 255 draws the round of the last result, and only then, with the agent down all the while, does the bug still show.

**Test.** `BalancersTest.aMembersCheckHasANewRoundEachTimeThatItStartsAfresh` and `MemberHealthTest.aPassOfAnEarlierRoundBringsNoMemberBack`.
