# A member kept the name of a newcomer that was removed again, and the next loss of power stopped the cluster

Status: fixed

**Found by** the tester of the log's fixes.

**How it showed.** A follower was down while a machine was added and removed. It came back and was level. After a loss of power, all waited for that machine.

**Cause.** [The name](member-misses-growth-to-four.md) went only if a tick saw it among the voters, or in a later term. Catching up passed both changes between two ticks.

**Fix.** A leader does not remove a machine in the term in which it had the name saved. It hands over first. So every disk that has the removal
has a later term too, which ends the wait at that member and at the gate.

The first fix had a follower drop a name that its leader no longer had. That left the wait if the power failed before the follower returned, and is removed.

**Cost.** One election, if a machine is removed under the leader that added it.

**Test.** `ReplacementTest.aNewcomerThatWasRemovedAgainDoesNotHoldUpAStart` (`tools/mutants 1 removing-a-newcomer-later`). It replaces a test of the first fix, which planted a state that no longer arises.
