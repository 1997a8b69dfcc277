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

So the limit of 50 million rules on a tenant did not stand below the break.

## A limit on the change

Lowering the tenant's limit would not have been enough. An operator's change can rewrite many tenants,
and a move to another *network* replaces both of a port's rules, twice the work of the moves above. Nor
is it needed, since width alone breaks nothing. So the tenant's limits stay, and
[one change](../docs/resources.md#large-changes) may count 23 million rules. That is just above the costliest
change to the tenant that must be allowed, 5,000 ports on 1,000 switches moved to another network.

These are single runs of `run.py TERN SHAPE:FAULT` with the limits raised, on 18 quiet cores, in seconds until
installed. A fault hits the leader, a logical and a chassis controller as soon as the change is saved.
The count is that of the move to another network.

| shape | count | fault | create | another range | another network | delete |
| --- | --- | --- | --- | --- | --- | --- |
| 5,000 × 1,000 | 21.9M | none | 0.5 | 0.6 | 1.2 | 0.3 |
| | | kill | 0.6 | 0.6 | 1.4 | 0.4 |
| | | pause | 0.6 | 0.6 | 1.3 | 0.3 |
| 3 tenants of 16,000 × 25 | 22.5M | kill | | 1.1 | 1.7 | 0.5 |
| | | pause | | 0.9 | 1.7 | 0.4 |
| 10,000 × 1,000 | 44M | none | 1.5 | 1.2 | 2.7 | 0.8 |
| | | kill | 1.1 | 1.1 | 3.2 | 1.0 |
| | | pause | 1.2 | 1.2 | 3.0 | 0.7 |
| 15,000 × 1,000 | 66M | pause | 1.6 | 2.5 | 6.9 | 1.5 |
| 18,000 × 1,000, on 14 cores | 79M | kill | | 4.0 | **11.6** | 4.1 |

Replacing two security groups of 1,000 rules on 1,000 switches counts 20M, and took 1.0 s with the pause.
These runs are quicker than the earlier ones above; we did not find out why.

The limit is under a third of this break, and under half of the earlier one. It does not make up for a lack
of CPU. On 14 cores shared with other work, the 21.9M move took 5.3 s in calm and 7.8 s with the kill at a
load average near 95, and 19 to 26 s near 200.

**The weights.** The first count was of rules on switches alone. Nine tenants of 20,000 ports on 25 switches
then fitted, at 19M, and on the busy machine their move took 28 s, or 50 s with the kill: each distinct rule
is compiled, and each switch's bundle is huge. So a distinct rule counts 30 more. A security group's rule
counts 5. Both were fitted to busy runs, and the quiet ones agree: three shapes near the limit take 1.0 to 1.7 s.

**When it applies.** A 0.1.0 log may hold larger changes, and old and new nodes apply one log during an upgrade.

| option | |
| --- | --- |
| a constant in the state machine | refuses saved changes on replay, and replicas diverge |
| a check before the log | races with other changes; needs a read barrier and a second run of the change; could answer 413 to the retry of a saved one |
| a limit in each command | 0.1.0 would ignore it and diverge, or stop. Holding it back needs the same knowledge as the next option, and a restart forgets that |
| **a command that starts the limit** | the leader writes it once every member's `/status` says that it can apply it, and snapshots keep it |

`upgrade.py` takes three real controllers through the upgrade: all save a 28M move while one is old, and
all refuse it afterwards. The checker replays only saved changes, with no limit. A change to one resource
skips the count; the benchmark's changes took 13.6 µs to apply against 13.2, within the noise of a busy machine.

**What remains.** Large changes that are sent without waiting queue behind each other, and the backlog
counts their records, not their rules. So several in a row can still pass 10 s. That was not measured.

**What did not help.** In a profile of the nine tenants, three quarters of a chassis controller's samples were in `Delta.between`.
`no-cancelling.patch` skips it for a lone large update. On the busy machine the 21.9M move fell from
19–26 s to 5–8, but on the quiet one it took 1.5 s against 1.2, so the patch was left out.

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
