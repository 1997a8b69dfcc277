# In an upgrade, a client whose switch still had the old rules lost a balancer's answers that came in fragments

Status: fixed

**Found by** the tester of the fixes for packets.

**How it showed.** With the client's switch cut off during an upgrade from 0.6.0, UDP answers of 3,000 bytes were lost. That hit flows from before the upgrade, and flows whose requests were fragments too.

**Cause.** Such a flow lacks [its listener's mark](removed-members-flow-resumes.md), so the member's switch did not vouch for its answers. The old rules drop every fragment that nobody vouches for.

**Fix.** Fragments for a port keep their claim, and carry the doubt in a bit of the tag that only gateways used. New rules turn it back into the claim, and old ones ignore it.
To vouch for all fragments would have let a removed member's reach a client outside again.

**Cost.** Until it is upgraded, a client's switch treats a removed member's fragments as 0.6.0 did. It lets them in only if the client's rules allow that flow in both directions.

**Test.** `BalancerTest.aClientsSwitchThatTakesNoUnprovenFragmentsStillGetsItsAnswers`, which fails without the fix. It takes the newer rules off one switch.
