# Changing the rules under load

All times here were taken on a shared machine of 32 cores that was overloaded. They promise nothing.

## Problem

Release 0.2.0 could change its rules only with both lower layers stopped. Two tiers with different rules would rewrite each switch back
and forth, and 0.2.0's code cannot be changed.

| Option | Verdict |
| --- | --- |
| Keep the old compiler, and change over at a group in the log | Every release carries its predecessor's rules, and one group rewrites 3 million of them |
| Stop, then start | Changes wait for the whole rewrite, which took 55 s here |
| **A second tier takes each switch, and marks it so that the first leaves it** | 0.2.0 leaves another cluster's switch alone, so the rules version is added to the cluster's id in the version rule |

The tiers then each know of some switches only, so input controllers combine their reports switch by switch. A change waits for its own
switches' rewrites, and not for the last one's.

## What went wrong

- **A rewrite loses the race on a busy switch**, where the old tier writes every 18 ms. An empty bundle that only claims the version wins it.
  At first every switch was claimed. In the first real run 0.2.0's simulated switches then refused a field of the new rules, and 79 of 80 were
  served by nobody. Now the rewrite is tried first. At full size 454 of 4,000 switches needed a claim.
- **A fallback to the old swap** was built for those simulated switches, and removed, since they cannot take the new rules anyway.
- **One line for all resyncs.** A switch that the new tier already held waited 11 s behind takeovers that no change was waiting for.
  Takeovers now have a line of their own, which goes second.
- **A switch in that line was not read again.** One waited 15 s just after its takeover. The likely cause is that the twin had taken it over and
  then stopped driving, and the simulation shows such a stall. Waiting switches are now read each second, and takeovers leave a quarter of the room free.

## Runs

`tools/upgrade-test`, from 0.2.0. The checker has only the new compiler, so it compares a switch's rules from its takeover on. It checks order,
delivery and delay throughout.

| Switches | Load average | Slowest change | Changes over 10 s | Other promises broken |
| --- | --- | --- | --- | --- |
| 80, claiming always | about 50 | 0.9 s | none | none |
| 4,000, one line | 57 to 383 | 11 s or more | 91 of 201,600 | none |
| 4,000, two lines | 62 to 154; the switches got 5,000 bundles a second, of the usual 80,000 | 30 s | 5,408 of 241,496 | none |
| 4,000, with waiting switches read again | 56 to 156 | 15 s, of which up to 14 s before it was saved | none, counted from the save | none |

In that last run the input controllers answered 61,107 requests with 429, the takeover took about 70 s, and the load ended just before the
old tier stopped. No run has had the machine to itself.
