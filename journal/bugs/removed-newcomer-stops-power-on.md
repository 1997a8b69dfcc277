# A member kept the name of a newcomer that was removed again, and the next loss of power stopped the cluster

Status: fixed

**Found by** the tester of the log's fixes.

**How it showed.** A follower was down while a machine was added and removed. It came back and was level. After a loss of power, all waited for that machine.

**Cause.** [The name](member-misses-growth-to-four.md) went only if a tick saw it among the voters, or in a later term. Catching up passed both changes between two ticks.

**Fix.** A follower also drops a name that the leader of that term has neither for a voter nor for a newcomer. If the power fails before that follower
has returned, and in the same term, all still wait: start an empty controller under that name.

**Test.** `ReplacementTest.aFollowerDropsANewcomerThatItsLeaderHasDropped`.
