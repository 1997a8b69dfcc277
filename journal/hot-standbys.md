# Hot standbys, against recomputing at takeover

## Problem

Both replicas of each logical and chassis shard compute every group, and both chassis replicas hold a
connection to every switch. That doubles the computing to guard against a rare event. The cheap
alternative keeps the second replica asleep until the first dies. It was expected to show the
takeover storm: everything recomputed and every switch resynced at once.

## Options

`experiments/cold-standby.patch` (on commit 05075d9) adds the sleeping standby. It wakes the moment its
link to the first replica closes, which is its best case: a pause would first need a timeout. Each run
kills one logical and one chassis controller under load, and restarts them 12 s later:

```
./tern bench --scenario lower --duration 24s --hold 12s --max-delay 60s \
    [--set cold_logical_standby=1 --set cold_chassis_standby=1] \
    [--set rewrite_at_takeover=1 --set chassis_resyncs=100000]
```

Scale 1, simulated switches, one 32-core machine that other work kept full (load average 40 to 60), so
calm runs had a p99 of 50 to 130 ms. Each row is one run. The checker passed in all.

| Standby | p50 | p99 | Worst | Cores, logical + chassis | Memory, logical + chassis |
| --- | --- | --- | --- | --- | --- |
| Hot | 35 ms | 108 ms | 232 ms | 1.2 + 5.3 | 2.0 + 3.0 GB |
| Recomputes; paced resync of the difference | 36 ms | 6,550 ms | 7,348 ms | 1.3 + 5.5 | 1.9 + 3.0 GB |
| The same, again | 23 ms | 4,764 ms | 5,476 ms | 1.3 + 5.9 | 1.9 + 2.9 GB |
| Recomputes; rewrites every rule, unpaced | 24 ms | 3,609 ms | 4,215 ms | 1.3 + 6.1 | 1.9 + 4.8 GB |

## What the storm is made of

The logs of the second recomputing run show a cascade. The woken logical replica loads at the newest
group and has no history, so no chassis replica can continue its stream. All of them load again, also
those whose node never failed, which took about 0.7 s. By then most switches are behind by changes
that no backlog holds, and need a dump: one surviving node resynced 2,088 of its 2,667 switches. So the
loss of one logical shard stalls every tenant on every switch.

## Choice

Hot standbys: the worst change is 18 to 32 times faster. Their cost did not show over these runs, where
recomputing spends in a burst what it saved. In a profile all compute loops together, of which the
standbys are at most half, take a quarter of the chassis layer's CPU; the rest is system calls that only
the driving replica makes. They also cost a second connection to each switch.

## Wrong guesses

- The storm was expected to hold changes for tens of seconds. It held them for 4 to 7, inside the
  promised 10 s but far from the aim of 1 s.
- Pacing was expected to shorten it. The unpaced rewrite was faster, at the price of 1.8 GB. Pacing
  yields to live bundles, and on a full machine they are always slow, so it ran four resyncs at a time
  while nearly every change was waiting for a resync. It stays, because it bounds memory and protects
  other tenants when only some switches return.
