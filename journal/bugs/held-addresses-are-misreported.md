# `tern addresses` was wrong about a segment's held addresses

Status: fixed

**Found by** a tester of the clients and the state machine, in 0.8.0.

**How it showed.** A switch hung, and two of its provider ports were deleted. One address was listed as free and got a 503, and eleven were listed as held though anybody could have them.

**Cause.** The list cuts its runs at each released address. Those of a segment were kept only as hashes, so a whole run took the status of its first address.

**Fix.** From level 10 [the addresses themselves are kept](../segment-owners.md). One that a pair lists is shown as used by that port.

**Test.** `SegmentOwnersTest.theListOfAddressesShowsWhatAChangeWouldMeet`.
