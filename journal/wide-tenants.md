# How wide a tenant, and how many switches on one machine

## Problem

A tenant's limits, 20,000 ports and an estimate of 50 million rules, were set by reasoning. The
benchmark had passed at 20,000 ports on 1,000 switches, but nothing wider had been run, so nobody knew
what breaks first, or whether the limits stand below it. Nor had one machine run 20,000 switches.

All runs are single, with simulated switches and all controllers on one machine of 32 cores and 125 GB.
*Busy* means that other work took much of it. Wider tenants need
`experiments/wide-tenants/raise-limits.patch`.

## Width under churn does not break

`tern bench --scale 0.25 --rate 300 --wide-tenant --wide-ports 50000 --duration 20s`, *busy*, is two and a
half times the limit on ports and twice that on rules. The checker passed on 101 million rules. Installs
took 10 ms at p50, 624 at p99 and 937 at worst; we did not separate the tenant's part in that tail from
the other work's. The controllers held 8.6 GB, and the switches 30.

A chassis controller keeps each of a tenant's rules once, whatever its span, and adding a port costs two
rules on each switch, whatever its size. So this benchmark says little about the limit.

## Rewriting the whole tenant does

The benchmark never moves or deletes its wide tenant. `experiments/wide-tenants/run.py` does, without the
checker. Its tenant has one subnet, so a move changes every port. The bystander is another tenant on
one of the same switches.

| ports × switches | rules | move, s | delete, s | edit one port, ms | bystander's worst, s | chassis layer, GB |
| --- | --- | --- | --- | --- | --- | --- |
| 20,000 × 1,000 | 40M | 8.2 | 4.4 | 27 | 1.0 | 3.4 |
| 6,000 × 4,000 | 48M | 5.5 | 4.9 | 122 | 1.5 | 3.9 |
| 20,000 × 1,240, at both limits | 49.7M | **10.7** | 5.5 | 20 | 1.5 | 3.4 |
| 40,000 × 1,000 | 80M | **17.2** | 9.4 | 30 | 1.6 | 5.0 |
| *busy:* 5,000 × 1,000 | 10M | 1.8 | 1.4 | 29 | 0.6 | 1.9 |
| *busy:* 20,000 × 1,000 | 40M | 10.7 | 6.1 | 44 | 1.3 | 3.0 |
| *busy:* 6,000 × 4,000 | 48M | 9.0 | 7.5 | 98 | 3.4 | 3.5 |
| *busy:* 40,000 × 1,000 | 80M | 18.0 | 15.0 | 30 | 2.2 | 4.1 |

The memory is a peak over the run, in which shapes followed one another. Creating 6,000 × 4,000 in one
change took 8.0 s. The switches took up to 47 GB, which kept us from going wider.

**The 10 s bound breaks first**, for the tenant's own change, at about 0.21 s for each million rules
when it has 20,000 ports or more. Nothing crashed, no controller came near its heap's limit, and other
tenants waited under 2 s on the quiet machine. The switches share this machine's cores, so a deployment
may be quicker; a slow network would make it slower. Neither was measured.

So the limit of 20,000 ports on 1,000 switches stands below the break, but **the limit of 50 million rules
does not quite**. 41 million would. It stays for now, and [resources.md](../docs/resources.md#limits) gives
the safe size. The state machine enforces the limit, so a lower number would refuse, on replay, changes
that a 0.1.0 log holds as saved. Lowering it needs a limit that takes effect at a point in the log.

## 20,000 switches

`tern bench --scale 5 --rate R --logical 4 --chassis 6 --duration 20s --base-port 4000`, with 300,000 ports
and 16.6 million rules:

| changes/s | cores that Tern used | install p50 / p99 / worst ms | controllers' GB | checker |
| --- | --- | --- | --- | --- |
| 2,000 | 19 | 41 / 189 / 284 | 13.4 | passed |
| 1,000, *busy* | 12 | 775 / 6,291 / 9,323 | 13.1 | passed |
| 2,000, *busy* | 9 | 8,708 / 21,365 / 29,065 | 18.3 | **failed** on delay, 175 times |

In the first run the cluster started in 29 s, was filled in 21 s, and was checked in 21 s. The switches held
7.7 GB, and the whole machine at most about 35. The controllers used 12.7 of their 19 cores, and a change
reached 43 switches as at full size. No higher rate was tried.

| what would stop a larger run | here |
| --- | --- |
| process ids | 21,800 of 32,768, threads included |
| ports below the ephemeral range | 20,400 in a row, of about 30,000 |
| open files in a chassis controller | 6,800 of 20,000; it dials two shards' switches |
| cores | the busy runs: with a third of the machine it falls behind |

So one machine ends near 30,000 switches unless the kernel's settings change, and well before memory does.

## Wrong guess

That memory would end width, since an earlier run at the limit lost a chassis controller on a 32 GB
machine. Nearly all of that memory is the simulated switches' own.
