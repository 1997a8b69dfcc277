# An operator's burst for one busy tenant can get another tenant refused

Status: fixed

**Found by** the tester of [the fix for late refusals](flood-behind-the-bulk-lane-is-refused-late.md), which caused it.

**How it showed** One tenant kept the bulk lane strained, and an operator sent it 300 changes at once every 6 s. Another tenant, with a large change every 8 s, got 2 to 5 429s in each of three runs, and none before that fix. A tenant with no large change got none.

**Cause** The long line marks the whole controller as overloaded, which cuts every wait to 0.7 s.

**Fix** The long line no longer counts as an overload of the controller. For 6 s it shortens the wait of the operators' lines that have more than four changes waiting for the lane, and of no other.
Shortening only the long line itself would bring the late refusals back: in an overload, the operators' changes to several heavy tenants stand there together.

**Test** `LargeChangesTest.suchAFloodLeavesAnotherTenantsChangeItsWait`.
