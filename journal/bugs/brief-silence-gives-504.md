# A member that heard no peer for 100 ms gave up its changes

Status: fixed

**Found by** CI, [once](../final-checks-0.7.0.md#two-tests-that-failed-once-in-ci).

**How it showed.** In `CutOffShardTest` a change got a 504 from a member that could not "reach a majority", though no link between input controllers was cut.

**Cause.** A peer counts as away after one election timeout, which is 100 ms. A leader that heard neither peer for that long gave up every change under way with a 504, and refused new ones with a 503. So did a member that had no leader.

**Shown:** holding what both peers send to the leader for 0.4 s gives that message, for a change that the leader had already sent on.
**Inferred:** that busy cores or a busy disk silenced both peers in CI. That run left no logs. [The change of the peers' links](old-machine-brings-another-in.md) closes a link only for a peer that knows a later life of some member, and this test restarts nobody.

**Fix.** While a majority's links stay open, changes and reads wait out a silence of up to 1 s, and the catching up after it. A peer that has died closes its links, and is not waited for.
The first form counted silent peers as present. But the member then stayed ready, and its waits trust their view while it is. So it stops being ready as early as before.

**Cost.** A member that clients reach and its peers do not sends them to another 1 s later. A longer silence still gives a 504.

**Test.** `BriefSilenceTest`.
