# After a failover, an appliance that has got its caller's address is nudged about a contested connection

Status: open

**Found by** the packet model, in round 38 of seed 9401. Its conversation 31045 fails alone too.

**How it showed.** A guest called a host behind an appliance, migrated, and sent fragments, which left the appliance's entry contested. The appliance then got the guest's address. After a failover it got an empty segment of that connection, whose packets it had seen before.

**Cause.** The agent takes an entry's source for its opener, [unless the label names a port](nudge-for-a-sharers-call.md). A contested entry's label names none.

**Fix.** None was built, for lack of time. To pass over all contested entries would stall those with the outside, which need the nudge. The agent could leave out what the router leads to an appliance.

**Test.** `ConnectionNudgerTest.norIsItIfThatCallIsContested`, which is expected to fail. The packet model's `KnownFaults` accepts an appliance's nudge from a host behind it.
