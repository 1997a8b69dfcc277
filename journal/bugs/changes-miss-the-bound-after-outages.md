# After outages of whole layers, some changes miss the bound of 10 s

Status: open

**Found by** [the audit at full size](../final-checks.md#the-audit-at-full-size), on the final code.

**How it showed** Within 40 s the audit took down both replicas of a logical shard, killed all controllers, slowed one of each layer, and killed all input controllers. Of the load's 880,354 changes, 47 were not saved or installed within 10 s of an outage's end.
19 were not saved before the load gave them up. No change that got a 200 was lost.

That run's logs are gone. The rest is from `python3 testing/audit --seed 7401 --scale 0.2 --duration 70 --only "both_replicas logical,kill_all,each_layer slow"`, on six cores that other work shared.

**Cause** There are two.

- The changes that were never saved were the audit's fault. The load gave a change up 30 s after its schedule, even during an outage, or a moment after it first sent one that had waited for another. Changes that built on it then got a 404.
  Of about 6,100 unsaved changes, all but 62 were given up before the bound had run out, or got such a 404. Those 62 were late as well.
- The late ones are real. The clients of the whole outage return at once, to controllers that have just started and are slow for that. They need more than the cluster can do in 10 s, so they get 429s until it has caught up.
  After 45 s of outages at 400 changes a second, it saved 400 a second at first and 1,300 after 17 s. The last change took 19 s from the outage's end. Each of the load's changes that was accepted after that end was called installed within 6.5 s of that sending, and every `Retry-After` that the audit got was 1 s.

[The guarantee](../../docs/guarantees.md) counts from the accepted sending above the cluster's capacity. The audit does so only in its own `overload`, and was left that strict.

**Fixed** The audit's load now gives nothing up during the run, and all 34,281 changes were saved. 2,481 were late. At `--scale 0.05` and `0.1` none was.

**Failed fix** For 10 s after the restart the input controllers refused nearly all changes unparsed, since they read late and an operator's changes are then shed first (`Deadlines.CATCH_UP`).
Without that rule the refusals came from the backlog instead: 551 changes were late, by up to 16 s from the outage's end, in one run on a calmer machine. So the rule stays. The rest would take a cluster that is faster just after its start.

**Partial fix** Most of that time went to refusals, which [now come by age and at a pace](../backlogs.md). What is left is mostly compiling.
Tables are also [read sooner](giant-tables-stay-unchecked.md), and [the oldest changes go first](cold-cluster-passes-the-bound.md).

[The new admission](../admission-by-progress.md) dropped the rule on late reading, and lets the clients of an outage wait for 4.1 s instead of refusing them.

**Why it stays open** The changes that pile up grow with the outage, and what a cluster can save in 10 s does not. So some outage is too long for any speed and any order.

**Test** `tern bench --scenario backlog --hold 60s` times it. `SlowdownsTest.theClientsOfALongOutageAreAllServedInTime` is expected to fail.

At `85d5e061`, `python3 testing/audit --seed 7401 --whole-deck` passed at full size, in its one run.
