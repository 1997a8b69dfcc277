# The repeat of `apply --prune --wait-up` under its key said that a running port was not up

Status: fixed

**Found by** the tester of the second round of fixes.

**How it showed.** The first run timed out, and the guest then booted. The same command exited with 5 again, at once.

**Cause.** [Such a repeat](prune-cannot-repeat-its-key.md) knows only the first change's group, and took its ports for not up without looking.

**Fix.** It asks for each port that its files write, and waits as long as is left. The first fix missed a port that died while it waited for the next, and waited for
one that the file also deleted. It now looks at all once more, and leaves those out.

**Test.** `ClientCommandsTest.aRepeatedPruningApplyLooksWhetherItsPortsAreUp` failed without that.
