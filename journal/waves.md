# New rules in waves, and the way back

## Problem

A second tier took all 30 switches of three zones within 0.1 s, and the first tier took none back. One wrong rule in a release
would have stopped a region until the next release.

## Choices

Only the chosen options were built.

| Question | Options | Choice |
| --- | --- | --- |
| What keeps two tiers apart | the owner stops writing when it is told; the owner serves until the other has swapped the version | The second, which is how takeovers worked already. The order then needs no agreement, no change waits for a wave, and a switch that refuses the rules stays served. Going back is the same code with the versions exchanged |
| Where the order is kept | in each switch's record; in the map; in a command of its own | A command. A record would make the rules depend on it, and reach a node only through a logical layer that may be the broken part. An input controller of 0.7.0 would drop an addition to the map |
| The same at level 8, where nothing new may be logged | no waves; a file on each member; memory | Memory, with chassis nodes passing the newest on to every input controller. If all forget it, a new rollout counts what the new tier holds as moved. [That failed](rollout-orders.md) |
| A node with an old order | nothing; a lease | An order lets a node take switches for 1 s after a member with a majority has repeated it. Otherwise a tier that is cut off from the input layer takes back each switch that the other takes. Safety does not rest on it |
| The way back to 0.7.0 | none; the new tier writes 0.7.0's name into the version, so that the old tier finds its table wrong and repairs it | None. The swap would be sound, but nothing shows that rules 7 read the connections that rules 8 have marked as they should |
| The old tier is stopped early | wait for an operator; give the rest to the new tier | The rest goes after 5 s, since saved changes must arrive within 10 s. Not after going back: those rules are known to be bad |
| How a rule that drops guests' packets is noticed | ports and tunnel probes; packets injected as a guest; counters | Counters. Ports stay up and probes pass under such a rule, and injected packets would show to guests. The agent compares the 4 s before a change of rules with the 4 s after |

## What was not obvious

- **An idle switch changes hands unseen.** A driver ignored any swap that it heard, as its twin's. So the old tier believed that it still held
  an idle switch, and did nothing at `back` until the next audit. It now reads the version after any swap without a seal.
- **So does one whose resync is being read back.** That job ends with the version that it wrote, though the other tier may have swapped it since. The
  simulation showed this only after an unrelated change had shifted its timing. A swap that is heard during a resync now has the version read again.
- **The tiers hear of a step up to 0.2 s apart.** The one that heard later took each switch straight back, several times over, which a test with real guests
  showed once in six runs. A replica that loses a switch against its order now waits 1.5 s, by when that order has been replaced or has lapsed.
- **Both tiers fill an empty switch.** A hypervisor outside the first wave that rebooted could have got the broken rules. A tier now fills only its own.
- **Each tier's frontier stands still** at the switches that it leaves to the other. That did not matter for a takeover of seconds. Over a rollout it would stop
  `installed` in the status, and the reuse of numbers. The frontiers are now joined switch by switch, ten times a second, while two releases are heard.
- **A tier with five switches is never behind,** and admission went by the faster tier. The new tier now counts as no further than the old.
- **Less sent is no sign of loss,** since downloads end, and **more dropped is none either,** since guests scan. The agent wants both at once. The tunnel's probes come in rounds, so they do not count as steady traffic.
- **`tern upgrade` overruled an operator.** It took a rollout that had gone back while its tier was starting for an earlier attempt's, and began it again. The record found that.
- **A script that waits for an empty list of lagging switches** would have stopped the old tier in the first wave. So the status lists each switch until its wave has passed.

## Runs

| Run | Result |
| --- | --- |
| `BadReleaseTest`: three real switches, rules that drop what guests send | Only the first wave's guest was cut off. In five runs it answered again 0.22 to 0.25 s after `back`. Under a steady ping the wave went back by itself, 6.4 to 8.2 s after `next` |
| `tools/upgrade-test` from 0.7.0, 20 switches | Two waves. The upgrade took 50 s, and the checker passed |
| From 0.7.0, 30 switches in three zones | Four waves, 31 s from the first switch to the last |
| `RandomFaultsTest`, forward and back at random, 600 seeds | Passed |

`tern bench --scenario rollout` ran twice at full size, on 32 cores of its own. Three controllers died as each of its seven steps began. The checker passed both times.

| Run | Install p50 | p99 | Worst | 1,334 switches back in | Slowest wave |
| --- | --- | --- | --- | --- | --- |
| The host was busy | 36 ms | 298 ms | 634 ms | 3.0 s | 7.0 s |
| It was not | 19 ms | 163 ms | 406 ms | 2.1 s | 3.6 s |

## What is left

- Those install times keep the bound of 10 s, but are far above a calm cluster's. Two tiers ran, and some controllers were always starting cold.
  No run has had a rollout without kills, so what sharing the switches costs by itself is not known.
- The rules for tests differ from the release's by one rule. A real release rewrites more of each table.
- A busy switch may first get an empty bundle that claims it, as in any takeover. Its rules still change in one.

## The order, in 0.8.0

The version rule also names the rules version, so a second tier takes a switch, or gives it back, by the usual swap. The log holds a **rollout**, which says which release each switch is to have.
Like the map, it is advice: a tier serves every switch that holds its rules, and takes another only while an input controller with a majority repeats that order. Input controllers join the two tiers' confirmations switch by switch.
