# A deleted switch in a backup made `tern adopt --all` adopt nothing, and was never emptied

Status: fixed

**Found by** the testers of the operator's tools and of the layers.

**How it showed** After a restore the status asked for it to be adopted, and the adoption got a 404 for the whole change.

**Cause** A tombstone's `adopt_from` could not be written. One that was already emptied also stayed until the next group, and so was in the
backup.

**Fix** From feature level 6, a patch of `adopt_from` alone also reaches the deleted switches of that name. A restore drops the emptied
ones. Adopting them without being asked would let a trial restore empty switches of the living cluster.

**Test** `DeletedSwitchesTest`. It fails without the fix.
