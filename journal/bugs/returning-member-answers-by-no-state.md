# A returning member gave a final 409 or 404 before it had its state

Status: fixed

**Found by** a soak test of 0.7.0.

**How it showed.** A member with an empty disk refused every change with `wait=up` as `upgrading`, and said that a switch did not exist.

**Cause.** Each handler had to catch up before it read anything, and some read the feature level or the catalog first.

**Fix.** The front door calls no handler of a member that is not ready. The exceptions are `trust-disk`, the status and the members, and a 404 of those is given only after a read barrier. The token routes were suspected too, but already ran behind a barrier.

**Test.** `ReturningMemberTest`, which sends every route.
