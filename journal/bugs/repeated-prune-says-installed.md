# A repeated `apply --prune --wait` succeeded while its deletions still waited

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed.** One of two tenants' files was emptied while that tenant's switch was paused. The command exited with 5, and its repeat with 0. `delete -f` did the same if only a part of its file was gone.

**Cause.** A command waited for earlier changes only if it had nothing at all left to send.

**Fix.** It also waits for each pruned tenant, and for the owners of what is gone already. A first fix left out the tenants that the change names, but a harmless change does not wait for a switch that its tenant has left.

**Cost.** With `--wait`, a prune sends one more change, which alters nothing.

**Test.** `RepeatedCommandsTest`.
