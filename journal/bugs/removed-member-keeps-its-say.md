# A removed input controller kept its say in the log until the others restarted

Status: fixed

**Found by** reading the manual, which said so (K57).

**How it showed.** After `tern members set`, the others still took the removed member's messages. Its word that the log had gone back stopped them.

**Cause.** Whoever the cluster file listed had a say, and a link that once had a say kept it.

**Fix.** A name that a process has seen leave the voters is neither listed nor a possible newcomer any more. It has a say again once it is a
voter here, or at another peer with a say. A link's say ends 20 election timeouts after its ground, which lets a member finish its own removal.
The first attempt failed, because an old list of voters on a peer's idle second link went on vouching for the name. A removal that is never committed gives the say back as soon as the log is cut.

Suppose a member sees a name removed and is then cut off, while that name is added again and comes to lead. If no third member is left to say
so, the first does not follow it until it is restarted. That costs time only. A restart also forgets
[who was removed](removed-member-is-heard-without-a-majority.md).

**Test.** `ReplacementTest.aRemovedMemberLosesItsSayUntilItIsAddedAgain` (`tools/mutants 1 remembering-a-removal ending-a-say`).
