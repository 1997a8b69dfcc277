# A chassis controller on a lossy line can take a port out for a moment just after it is plugged in again

Status: fixed

**Found by** the measurement of [another fix](lossy-replica-sets-up-back.md).

**How it showed.** One chassis controller lost 20% of its packets. A device left and came back a second later under the same name, and its port went up, down and up. The agent logged twice, 0.3 s apart, that it was plugged in. That happened about once in 500 pluggings.

**Cause.** Each replica strikes out the map's entry of an interface that has gone, in case the agent is dead. The late replica's deletion also matches the new entry, and so it does that of another port which has got the number. The agent puts it back, and `up` tells of that truly.

**Fix.** The agent writes a stamp beside each entry: a rule that no packet matches, with the number, the mark and a random serial. An entry keeps its stamp while it stays in the map.
A replica strikes out in one bundle. That deletes the stamps which it has read for that mark or number, asserts that no other is there, and deletes as before. So it fails just if the agent has written since, and then the replica reads again.
An agent of 0.7.0 writes no stamp, so the bundle always passes. Controllers of 0.7.0 take a stamp for no entry.

The new entry is still struck out when its own device goes.
`PluggingTest` ran with an agent of 0.7.0, and four of that release's cases with this agent. Only cases of the changed rule for returning devices failed. The cost, one more rule for each guest in every read of the map, was not measured.

| Rejected, by reasoning alone | Why |
| --- | --- |
| Name the old entry's cookie or output port in the deletion | They are the device's MAC and number, and libvirt's tap can come back with both. The detours have neither |
| Put a serial in the entry's cookie | Controllers of 0.7.0 compare all of it with the MAC, and would strike out every entry |
| Look again before striking | The deletion itself can be late |
| Strike only while the agent's pulse is missing | The pulse outlives the agent by up to 5 s, in which a namesake could send |

**Test.** `BindingTest.replicasThatHearLateSpareADeviceThatIsPluggedInAgain` failed before. The device comes back as it was, with another MAC, at another number, or for another port.
