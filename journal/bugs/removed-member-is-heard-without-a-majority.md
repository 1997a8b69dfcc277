# A member that restarts and finds no majority listens to a removed member

Status: open

**Found by** reading the manual, which says so (K57).

**How it showed.** A member restarted alone. After ten election timeouts any input controller's certificate had a say there, a removed one's too.

**Cause.** The others may all have been replaced while it was down, and it must follow them. Its folder does not say which names are former ones.

**Fix.** None yet. [A running process remembers](removed-member-keeps-its-say.md). Keeping that on disk would take away the restart that mends a
name which was removed and added again, and an empty disk would still listen. A removed controller that runs Tern's own code cannot be elected, so
this matters only for a stolen key. Replacing the authority voids that.

**Test.** `ReplacementTest.aRemovedMemberHasNoSayAtOneThatRestartsAlone`, which is expected to fail.
