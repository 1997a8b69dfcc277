# In a rollout, the release that had nothing to write called a change installed

Status: fixed

**Found by** a tester of the edges of the core. It was a lead, since no change alters a switch under only one of rules 7 and 8.

**How it showed.** In simulation, with a setting that only the next release acts on, the old tier vouched for a switch that had the new rules and had not got the change.

**Cause.** A replica lists only the updates that its own rules give. Any replica's word was enough for any switch.

**Fix.** Each release that is to have switches must finish with a change (`Party`). A replica speaks for a switch of the other release only while it serves that switch, and the other has yet to take it. The frontiers and the settling of numbers go by the same rule.

**Cost.** When a whole shard of either tier is away, every wait stands for 3 s, as it does for an away shard of a single tier. After that only tenants on that tier's switches wait.
After going back, the old tier's word counts at once, also for the seconds until it has taken a switch back.

**Test.** `WavesTest.theOldTierDoesNotVouchForAChangeThatAltersOnlyTheNewRules` and the two after it.
