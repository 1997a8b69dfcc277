# Two announcements at once left a shared address with no owner

Status: fixed

**Found by** the tester of packets.

**How it showed.** In about half of 20 rounds, both ports stood by.

**Cause.** Each agent went by the order of arrival, and heard its own port first.

**Fix.** For half a second after its own announcement a port yields only to a later claim, and claims have one order everywhere. See [the
claims](late-sharer-gets-owners-packets.md).

**Test.** `SharersTest.announcementsThatCrossLeaveOneOfTheirPortsWithTheAddress`, which failed with that half second set to 0.
