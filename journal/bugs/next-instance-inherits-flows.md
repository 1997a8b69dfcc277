# A port that is given to another instance keeps the former one's open flows

Status: open

**Found by** the tester of [the fix for metadata](next-instance-gets-former-metadata.md).

**How it showed.** A port's `instance_id` was replaced. With no ingress rule, the new guest got 10 of 10 datagrams of an old flow. A port that was deleted and made again got none.

**Cause.** The other end vouches for the same port, as it must after a migration.

**Fix.** None was tried, for lack of time. The port would need a new key. Delete it and make it again instead.

**Test.** `ServicesTest.aPortsNextInstanceInheritsNoFlow`, which is expected to fail.
