# A stale write-back made a deleted resource again

Status: fixed

**Found by** the tester of known bugs.

**How it showed** A port was read, deleted, and written back with its revision: 200, and the switch had its rules again.

**Cause** A `revision` was ignored if the resource did not exist, so that an export applies to another cluster.

**Fix** From feature level 6, `Deletions` keeps the revision of the last delete for each tenant and kind. A put of a missing name is a 412
if its revision is earlier than that. Refusing every such put would break imports in parts, and remembering each deleted name has no bound.

**Test** `StaleWritesTest`. Its tests of reviving fail without the fix.

**Cost** A section in the snapshot. An export of what was deleted since needs `--overwrite`, and so may a new name that is written with
another resource's revision. Deletes from before the level rose are not known.
