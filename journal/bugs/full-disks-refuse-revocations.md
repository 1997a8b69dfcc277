# With full disks, most revocations were refused, and some grants passed

Status: fixed

**Found by** a tester who recorded clients' requests under faults, by a tester of the operator's tools, and by reading.

**How it showed.** With three full disks, deleting a port or a floating IP, unbinding a port, and a `put` of a group with fewer rules all got a 503 that said "only revocations are saved". Neutron's driver could revoke nothing.
A patch passed whatever else it set, if it had `enabled: false` or `remove_rules`.

**Cause.** The gate used `Operation.plainlyRevokes`, which was made for the order of the queue and reads only an operation's form.

**Fix.** While no majority has room, `LastRoom` tries each change as a dry run, and `Revocations.judge` says whether it does nothing but take access away. Each field's `Loss` has that answer.
`plainlyRevokes` now holds only for patches with no other field, so it picks a subset of the same changes. Issuing a token is refused too. See [the design](../full-disks.md#what-passes).

**A wrong guess.** The first rule refused every write of a label. Neutron's driver fences each change by a label of the tenant, so it would still have revoked nothing.

A tester then showed three grants that still passed: removing a route that drops, narrowing a pair's range to one address, which draws its traffic, and ending a member's draining. [One race is left](racing-revocations-give-back.md).

**Test.** `RevocationsTest`, and `FullDiskTest.withAllDisksFullOnlyReadsRevocationsAndInstallsGoOnAlsoAfterARestart`.
