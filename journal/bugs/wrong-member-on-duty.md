# A member acted on what it had seen while cut off, and none stepped in for a leader with a hung disk

Status: fixed

**Found by** the testers of the record, of the core, and of reach and healing.

**How it showed.** A zone that returned from a cut of 5 s took down up to 12 of 16 members and 10 of 16 gateways in the other zones. A follower that was 600 ms late evicted sound replicas. With the leader's disk hung, a dead gateway was not failed over.

**Cause.** A follower was on duty whenever its probe of the leader failed, and then saved what it had found before the probe. It never looked at whether the leader was ready.

**Fix.** A member acts only once it has been in touch for a second, and says `deaf` until then. A follower steps in if the leader is deaf or not ready, or is silent while a majority answers. It goes by the last finished probe, so that no time passes between a finding and its change.

**Cost.** Tern makes no change of its own in a member's first second, or the first after a pause, unless another member does. A follower steps in one review later.

**Test.** `OnDutyTest`.
