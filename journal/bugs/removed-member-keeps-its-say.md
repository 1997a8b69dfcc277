# A removed input controller kept its say in the log until the others restarted

Status: fixed

**Found by** reading the manual, which said so (K57).

**How it showed.** After `tern members set`, the others still took the removed member's messages. Its word that the log had gone back stopped them.

**Cause.** Whoever the cluster file listed had a say, and a link that once had a say kept it.

**Fix.** A name that a process has seen leave the voters no longer counts as listed. It has a say again once it is a
voter here, or at another peer with a say. A link's say ends 20 election timeouts after its ground, which lets a member finish its own removal.
The first attempt failed, because an old list of voters on a peer's idle second link went on vouching for the name. A removal that is never committed gives the say back as soon as the log is cut.

At first such a name had no say at a member without a majority either. The tester of this fix added it again while that member hung, and killed
the third. The two that ran were a majority, and elected nobody. So [that exception](removed-member-is-heard-without-a-majority.md) stays.

The test at first also had the removed member raise a doubt, and on a busy machine that once got through. Two ways were open, and the log does not
say which it took. An idle second link kept its say if the election timeout had grown meanwhile; now all of a peer's links lose it together. And
members that starve have no majority, and then listen by design. So the test no longer raises the doubt.

**Test.** `ReplacementTest.aRemovedMemberLosesItsSayUntilItIsAddedAgain` (`tools/mutants 1 remembering-a-removal ending-a-say`).
