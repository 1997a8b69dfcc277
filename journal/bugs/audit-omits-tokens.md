# The audit trail did not tell who issued a token, so one operator could act under another's name

Status: fixed

**Found by** the tester of the known bugs.

**How it showed** alice issued a token in bob's name, deleted a network with it, and revoked it. The trail named only bob. Tern's own changes were shown as `operator`'s, too.

**Cause** The trail is copied from groups, and a token's commands made none.

**Fix** From feature level 6 on, an issue or a revocation keeps its entry's group and is listed in it as a `TokenAct`. The history and the trail store it as an idle change with a tail, which older releases skip. Tern's own changes have the caller `operator:(tern)`.

**Test** `theTrailTellsWhoIssuedAndRevokedEachTokenOnce` and `theTrailTellsTernsOwnChangesFromAnOperators` in `TrueAnswersTest`, which failed without the fix.

**Cost** Each issue and revocation takes a group number. The trail has none from below level 6.
