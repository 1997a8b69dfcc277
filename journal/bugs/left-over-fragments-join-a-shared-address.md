# In user space, any tenant's fragments could reach a port that shares an address

Status: fixed

**Found by** the packet model, in a first build of broadcast that copied frames in the same way.

**How it showed.** One tenant sent 160 fragments, which its own groups refused. Another then sent a datagram to a shared address, with one sharer on the same switch and one elsewhere. The second sharer got two of the fragments.

**Cause.** The user-space tracker adds left-over fragments to the batch of any later visit. `TRACKED` checks the zone, but the batch also goes on through the actions after the visit. For a shared address, those make the next sharer's copy.
A clone that only calls a table is no true copy.

**Fix.** Such a copy visits the tracker in a clone that names it, as fragments already did. Doing that for every packet would rule out offloading. It costs one base rule.

**Test.** `SwitchCachesTest.fragmentsThatAreLeftOverDoNotFollowAnotherTenantsCopiesForASharedAddress` fails without the fix.
