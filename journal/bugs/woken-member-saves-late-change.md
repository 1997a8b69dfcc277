# An input controller that woke from a pause could save a change that had lain there too long

Status: fixed

**Found by** a failure of `PausedMemberTest` in CI, which got a 200. The test was first changed to allow that, and is strict again.

**How it showed.** A change lay at a paused leader for 2.5 s, and was saved when that woke. [The API's page](../../docs/api.md#overload) promises a 503.

**Cause.** A member that is not ready skipped the check of a change's age, and left the refusal to the log. If it found the new leader in between, nothing refused it, for up to 8 minutes of age.

**Fix.** Such a member refuses a late change itself.

**Test.** `PausedMemberTest.aChangeThatLayThereIsSentElsewhereAndNotToldOfAnOverload`. The race is rare, so it also demands the reason, at a leader and at a follower.
