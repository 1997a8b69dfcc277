# A loss of power soon after a catch-up ended a member's whole past

Status: fixed

**Found by** a tester of the core.

**How it showed.** A member caught up from a snapshot, and lost power 1.5 s later. It then answered 410 for groups that it had long had on disk.

**Cause.** The leader's snapshot was durable, but the leap that bridges it was synced only with the member's next own snapshot.

**Fix.** A leap is synced as soon as it is written. A crash before that, which takes as long as comparing the two states, still ends that member's past.

**Test.** `SharedPastTest.aLeapIsSyncedAtOnce`.
