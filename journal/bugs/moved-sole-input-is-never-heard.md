# After a sole input controller was replaced, saved changes never reached a switch

Status: fixed

**Found by** the tester of the core.

**How it showed** A cluster of one input controller was given a new one as its only member, and the old one was stopped. Changes got 200, and were not installed after 25 s.

**Cause** A sole voter [is named to nobody](old-founder-takes-lower-layers-away.md), so the lower layers could hear of the newcomer only while both were members. That lasted under 0.3 s, and they often missed it.

**Fix** The last but one member is not removed until 2 s after a member last joined. A controller that is paused or cut off for all of that time [is called later](paused-node-misses-new-sole-input.md).

**Cost** Such a change of members takes 2 s longer.

**Test** `SoleMemberTest`. The tester's script passed three runs of three, one of them with the old process left running.
