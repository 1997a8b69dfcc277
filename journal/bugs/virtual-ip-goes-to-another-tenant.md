# A virtual IP on a segment was allocated to another tenant

Status: fixed

**Found by** a tester of stories from the field, and by one who ran a cloud by the manual, in 0.8.0.

**How it showed.** A guest listed an address as a pair, and its tenant deleted the port that had reserved it. Another tenant was allocated the address, and the first one's guest got 10 of a machine's 10 datagrams for it.
The same happened when the whole tenant was deleted while its hypervisor was cut off.

**Cause.** A pair claimed nothing on the segment, and nothing waited for its release.

**Fix.** From level 10, a pair that is a part of the segment's range takes its addresses for its tenant, and they wait for the port's switches. Ranges and IPv6 count too. See [the design](../segment-owners.md).

**Test.** `SegmentOwnersTest.whatAPairListsIsItsTenants` and `aPairWaitsForTheSwitchesOfItsPort`.
