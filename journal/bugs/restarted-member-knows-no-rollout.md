# In an upgrade from 0.7.0, a restarted input controller denies a halted rollout

Status: open

**Found by** `testing/record --seed 14413 --upgrade-from` 0.7.0, in [the last check of 0.8.0](../final-checks-0.8.0.md#the-records). A `tern upgrade` did not resume a halted rollout, just after a member had been wiped.

**How it shows.** Start four simulated switches with 0.7.0, have them refuse rules, and run `tern upgrade` until the rollout halts. Then kill or wipe `input-0` for 5 s.
It answers `GET /v1/rollout` with the state `none`, while another member says `halted`. Both tries showed that, for all of the 5 to 6 s that they watched.
`tern upgrade` resumes only a rollout that it is told has stopped, so it then fails again with the old reason.

**What may follow,** by reading only. If that member takes the duty, `Pilot` sees two releases and no rollout, and begins one. That would undo the halt without an operator.

**Cause.** Below level 9 a rollout is kept only in memory, and a chassis node hands it to a member once, when they link.
By reading, it can come too early: `LinksStage` opens those links, and only `DutiesStage` makes `Rollouts`, which sets the listener of `MixedReleases`. Until then the listener drops it. No trace has confirmed that.

**Until it is fixed,** ask each input controller if one has restarted in mid-rollout, and send `tern rollout next` to one that knows of it. That way was not tried.

**Test.** It has none.
