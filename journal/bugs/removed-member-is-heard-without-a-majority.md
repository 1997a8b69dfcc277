# A member that finds no majority listens to a removed member

Status: open

**Found by** reading the manual, which says so (K57).

**How it showed.** A member restarted alone. After ten election timeouts any input controller's certificate had a say there, a removed one's too.

**Cause.** The others may all have been replaced while it was away, and a removed name may have been added again. It must follow them.

**Fix.** None. Refusing such a name [was tried](removed-member-keeps-its-say.md), and stopped a cluster that had a majority. A removed controller that
runs Tern's own code cannot be elected, so this matters only for a stolen key. Replacing the authority voids that.

No rule closes it. Take two runs, each seen by a, which has just restarted while b is down. In one, a was away while c was removed, and c's key was stolen. In the other c is still a member.
a's disk is the same in both, and the thief sends what c sends. In the second a and c are a majority, and must elect. If a saw the removal, take for the second run one in which c was added again while a was away.
Only that half could be closed, by saving each removed name and adding none again while a member is down. That trades a repair on a bad day for half a defence against nodes that lie, which
[the guarantees](../../docs/guarantees.md) leave out. The member that missed the removal would still need the authority replaced, which already closes both halves.

**Test.** `ReplacementTest.aRemovedMemberHasNoSayAtOneThatRestartsAlone`, which is expected to fail.
