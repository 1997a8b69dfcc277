# One cut line gave every switch the new rules at once

Status: fixed

**Found by** a tester of the operator's tools.

**How it showed.** In the first wave one old chassis controller was down, and the leader's line to the other was cut for 8 s. Both followers heard it. The rollout went to `done`, and 12 of 12 switches got rules that drop guests' packets.

**Cause.** `Pilot` took "this member hears one release" for "the old tier is gone". The same mistake let a leader that missed the new tier turn a sound rollout back, and skip a rollout that had not begun.

**Fix.** Members tell each other which releases they hear, and which they see at work (`Word`, `Poll`). A tier is gone or failed only if a majority answers and none says otherwise.

The first fix left the operator's steps out. A second tester showed that `tern rollout next` at a member that missed the old tier still gave all switches the rules. It now always begins with the first wave. Such a member answers `back` with a 503, where it said that the old tier had been retired.

**Test.** `PilotTest.aTierThatOnlyThisMemberMissesIsNotGone` and the two after it, `aMemberThatMissesTheOldTierBeginsAgainWithTheFirstWave`, and `RolloutSimulationTest`.
