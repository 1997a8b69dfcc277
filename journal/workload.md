# The workload

## Problem

Scale 1 is fixed by totals: 3,000 tenants, 60,000 ports, 3M rules, a mean fan-out of 40, and a subnet move
of 20,000 rules on 800 switches. They pull against each other. Rules grow as span x ports, so the one
tenant on 800 switches holds 1.4M rules by itself.

## Options

| sizes, ports to a switch, activity exponent | rules | mean fan-out | |
| --- | --- | --- | --- |
| Zipf 1.0 | the top tenant has 7,000 ports: tens of millions (estimated) | | not run |
| Zipf 0.5, 4, 0.78 | 3.51M | 43.3 | measured offline |
| Zipf 0.5, 5, 0.79 | 3.28M | 40.5 and 41.4 for two seeds | too close to 40 |
| Zipf 0.5, 5, 0.80 | 3.35M after 70 s | 41.8 | chosen |

The widest tenant then makes about 3% of the changes and over half of the bundles. Since 3% is more than
1%, **the p99 is the time to reach 800 switches**. A population with that tenant under 1% would have a
lower p99 at the same totals. I kept the plain rule that the big tenants are the busy ones. The shape does
not depend on the seed, or p99 would vary with the seed more than with the code.

Each tenant has one port that stays on each of its home switches. With all ports placed at random, the
widest tenant's 850 would cover only about two thirds of 800 switches.

## Dependent changes

Choosing only ports with no change in flight would make the schedule depend on the cluster's speed. The
schedule is fixed instead, the least recently touched port is chosen, and a change that finds its port
busy waits, with the wait counted.

## What went wrong

- **Group edits waited for each other.** Each tenant has two groups. At 20,000 changes/s on a small
  cluster, edits queued in the generator for up to 82 s, and in calm runs a few queued behind one slow
  `wait=installed`. They are valid in any order, so they no longer wait. The `baseline` commit has the old
  behaviour, which can inflate its p99.9 and worst.
- **Too many connections.** At 50,000 changes/s, 8,000 connections to each of three nodes passed the limit
  of 20,000 open files. The failure path threw, and the run hung. Such a failure is now recorded as
  an attempt with no answer. My first new limit, 4,000, was just under the 4,096 changes that a node queues,
  so the excess waited in the generator and was never refused. It is 5,500.
- **Refused deletions leak ports.** With `--retry-for 0` under overload, tenants grow and later changes
  to refused ports get 404s. Use it for short runs only.

## Overload

Scale 1 at 50,000 changes/s for 13 s, on a shared machine. Once warm, the generator's median lag was 5 to
22 ms. The log took about 14,000 changes/s, which were answered in 0.8 to 0.9 s at the median: that is the
queue of 4,096 at each of three nodes. The rest got 429s, in 2 ms at the median and about 40 ms at p99.
That run is the one that hung, so it was not checked.
