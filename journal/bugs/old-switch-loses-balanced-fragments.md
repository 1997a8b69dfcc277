# In an upgrade, a client whose switch still has the old rules can lose a balancer's answers that come in fragments

Status: open

**Found by** the tester of the fixes for packets.

**How it showed.** With the client's switch cut off during an upgrade from 0.6.0, UDP answers of 3,000 bytes were lost. That hit flows from before the upgrade, and flows whose requests were fragments too. Nothing was lost once that switch had the new rules.

**Cause.** Such a flow lacks [its listener's mark](removed-members-flow-resumes.md), so the member's switch does not vouch for its answers. The old rules drop every fragment that nobody vouches for.

**Fix.** The new rules take them, which does not help an old switch. To vouch for all fragments would let a removed member's reach a client outside again.

**Test.** None in the project.
