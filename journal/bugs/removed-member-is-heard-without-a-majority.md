# A member that finds no majority listens to a removed member

Status: open

**Found by** reading the manual, which says so (K57).

**How it showed.** A member restarted alone. After ten election timeouts any input controller's certificate had a say there, a removed one's too.

**Cause.** The others may all have been replaced while it was away, and a removed name may have been added again. It must follow them.

**Fix.** None. Refusing such a name [was tried](removed-member-keeps-its-say.md), and stopped a cluster that had a majority. A removed controller that
runs Tern's own code cannot be elected, so this matters only for a stolen key. Replacing the authority voids that.

**Test.** `ReplacementTest.aRemovedMemberHasNoSayAtOneThatRestartsAlone`, which is expected to fail.
