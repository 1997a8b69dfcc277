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

## The scenarios

`tern bench --help` lists them all. This adds how some are played and timed.

| `--scenario` | What happens |
| --- | --- |
| `kill`, `wipe`, `pause`, `slow`, `cut`, `cut-out`, `cut-in` | that [fault](../docs/local-cluster.md#faults) hits one controller of each layer, or `--targets`, for `--hold` |
| `delay`, `lose`, `stutter` | for the whole run, unless `--hold` is given: one chassis controller is 25 ms away; every controller's link loses 0.1%; a logical and a chassis controller stutter. Compare the first two with `calm --partitionable` |
| `tight` | each chassis controller has one core; any `--targets` are killed halfway. Raise `--rate` until it refuses |
| `zone` | the leader's zone, or `--targets`, suffers `--fault` (`kill`, `pause` or `cut`) for `--hold`. It has 3 zones unless `--zones` says otherwise. Times are those of the other switches, and the zone's own must be current 30 s after its return. No change waits, unless the target ends in `:controllers` |
| `pair` | both replicas of a logical shard, or `--targets`, are killed and started again, at once or after `--hold`. It prints how often a controller reloaded. With a `--hold` over 30 s, this and `zone` also print when each shard had two replicas again, and how memory and times went meanwhile |
| `rollout` | a tier with [rules for tests](../network/universal/src/main/java/dev/tern/universal/TestRules.java) takes two waves, goes back, and takes all; in each step the leader, a logical and a chassis controller die |
| `nodes` | for the whole run, a controller is added and the oldest of its layer is removed, in each layer by turns |
| `bully` | 15 more tenants send the costliest requests they can, and ignore `Retry-After`. `--targets` adds a kill |
| `crowd` | 600 more tenants each write 2,000 rules a second to one switch, and ignore `Retry-After`. `--targets` adds a kill |
| `overload` | the logical controllers run a tenth of the time, under ten times the usual rate and no retries. It prints how many are saved and how long a refusal takes, and times each change from the sending that was accepted. `--targets` adds a kill. With another `--fault`, clients leave a silent node for another, and still take a 429 as final |
| `backlog` | all controllers are down for `--hold`, on top of `--duration`, while clients keep their changes and retry. It prints the time from their start until the first and until all are installed, and the bound runs from that start. `--peak RATE` piles up more in the same time |
| `flood` | `--peak` changes a second come for `--hold`, on top of `--duration`, while less than a second's worth are unanswered. It prints how many are sent and saved, and how soon the p99 is again within twice calm's. Times run from the accepted sending |
| `heavy` | [honest heavy work](#heavy-work): subnet moves, a drain and an import |
| `giant` | [one very large tenant](#the-giant) is busy |
| `restart-all` | `backlog`, with a `--hold` of 1 s. After the load they restart again, and it prints the rules written, and the time until every table is read |

With `--followers N`, so many compute agents each follow one switch's events. It prints how late those came, and fails if a follower's copy of its ports is wrong in the end.
With `--wait-reachable`, the checker leaves the switches that an answer names out of its figures. They must still keep the bound, unless `bench` took them away.

### Heavy work

`--scenario heavy` does three jobs, one after another, beside the usual load. From `--scale 0.2` up they have this size:

| Job | What is sent |
| --- | --- |
| moves | ten tenants of 500 to 2,000 ports, each on 100 switches, move a subnet at the same moment |
| drain | an operator moves those tenants' ports off 40 switches: a change for each switch, 16 at a time, as `tern drain` does |
| import | an operator creates 3,000 tenants with 60,000 ports, in four changes |

The jobs keep to half of the switches, and to 400 at most. Here and in `bully`, `crowd` and `overload`, two small tenants keep revoking a rule and disabling
a port, and undoing both: one on the crowded switches, and one on others. All are timed from the first sending to the answer
`installed`, and their 429s are counted. `bully` also splits the usual load's times by whether a change met a bully's switch.

The checker knows only this release's rules, but `tern load --heavy` needs only the API. So this compares releases, on 800 switches
under 200 changes a second:

```sh
tools/heavy-work OLD_TERN ./tern
```

### The giant

`--scenario giant` adds a tenant with 100 ports on each switch, in 25 routed subnets and one security group that admits its own members.
The default scale is 0.25: 100,000 ports on 1,000 switches, beside 500 changes a second, in about 15 GB. Chassis controllers get heaps of 2 GiB, and switches [share their rules](shared-rules.md#using-them).

| Step | What happens |
| --- | --- |
| `refill` | before the load, all switches restart empty. It is timed from their start |
| `change` | for a third of `--duration`, single ports migrate, go and come back, at `--giant-rate` (100 a second) |
| `join` | the tenant gets its first port on the last switch |
| `move` | one subnet moves to another network, in one change |
| `grow` | it gains a fifth more ports, in changes of `--giant-batch` (1), with 256 of them unanswered at a time |
| `kill` | as `change`, while one controller of each layer is killed for `--hold`, and until they are back |
| `delete` | the tenant is deleted, in one change |

Each step prints a line. The giant is timed at its client, until the answer `installed`. Then come install times by the switches' logs: its own, and those of the other tenants' changes that fell due meanwhile.
`--giant-steps` picks steps, and `--giant-ports` and `--giant-switches` set the size. `tern load` takes those options too, but plays no `refill` or `kill`.

```sh
./tern bench --scenario giant --scale 0.025 --duration 15s    # 10,000 ports on 100 switches
./tern bench --scenario giant --switches 999 --ovs 1 --giant-ports 100000 --giant-steps join --wait    # onto real Open vSwitch
```
