# A repeated `apply --prune --wait` succeeded while its deletions still waited

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed.** One of two tenants' files was emptied while that tenant's switch was paused. The command exited with 5, and its repeat with 0. `delete -f` did the same if only a part of its file was gone.

**Cause.** A command waited for earlier changes only if it had nothing at all left to send.

**Fix.** It also waits for each pruned tenant that no operation names, and for the owners of what is gone already.

**Test.** `RepeatedCommandsTest`.
