# What bounds the others, under bullies

## Problem

With budgets, views and a frontier for each switch, `tern bench --scenario bully --duration 40s` still missed its
targets at full size. The median tripled, and other switches had over ten times the calm p99.

The runs here had a 32-core virtual machine to themselves. `experiments/bullies/profile.py` makes one, and gives the times
of each second, each kind of thread's CPU, and with `--jfr` a profile. Two or three runs show only large differences.

| ms | target | `1c8f785`, three runs | cheap moves, `7f1fb44`, two | and running prices, `0b7ee5e`, three |
| --- | --- | --- | --- | --- |
| calm p99 | | 16 to 26 | 21, 81 | 16, 17, 115 |
| other switches, median | | 19 to 30 | 8.5, 10 | 6.0 to 6.5 |
| other switches, p99 | twice calm | 237 to 263 | 225, 271 | **128 to 156** |
| other switches, worst | 250 | 450 to 565 | 492, 527 | 205, 247, **289** |
| same switches, worst | 2,000 | 2,100 to 2,900 | 2,189, 2,896 | 1,692, 1,900, **2,019** |
| any change, worst | 10,000 | | 2,210, 3,078 | 1,771 to 2,314 |
| acknowledge, p99 | | 195 to 220 | 228, 347 | 75 to 148 |
| input controllers, cores (3.6 in calm) | | 5.2 | 5.1, 5.3 | 4.4 to 4.5 |

One run in each of the last two columns had the profiler on. In those columns no ordinary change was refused, nothing
reloaded or died, and the checker passed. Heaps were not capped and nothing was killed. Two runs had slow seconds before
the bullies began, for a reason that was not found. **The p99 target is still missed, by a factor of four or five where the start was calm.**
The two targets for the worst are each met in two runs of three.

## The harm is in the first seconds

| median / p99 of all changes, ms, in the bullies' | 1st second | 2nd | 3rd | 4th | 6th | 20th |
| --- | --- | --- | --- | --- | --- | --- |
| cheap moves | 153 / 1,647 | 164 / 930 | 87 / 249 | 46 / 118 | 28 / 82 | 7 / 26 |
| and running prices | 120 / 1,425 | 83 / 664 | 23 / 72 | 8 / 24 | 8 / 24 | 5 / 19 |

From the fifth second on, the median is 4 to 12 ms and nine seconds in ten have a p99 under 40 ms, beside about 1,000
refusals a second. So floods are not the trouble. But two bad seconds are 7% of the run, and they set its p99.

## A move without drafts

A change that only moves a subnet keeps every offset, so its ports cannot clash with each other. A port does not even name
its network. `SubnetMove` checks each port once, and moves its claim to the address or the MAC. If any port could
object, the change takes the general path, so refusals read as they did.

| CPU to move 19,900 ports, ms: median of 14 (the first) | drafted | carried |
| --- | --- | --- |
| to another network | 200 (408) | 17 (83) |
| to another range, which rewrites each port's record | 232 (220) | 47 (81) |

These were taken in turns in one process, on a shared machine. An empty patch in front of a move sends it down the general
path, which gives `SubnetMoveTest` its oracle without a switch in the product. It compares answers, records and snapshots,
on both sides of the feature level. Encoding the records elsewhere was not built: the hash chain needs them at once, and a move to
another network has only one.

## Prices that never scan

Half of the HTTP threads' samples were in measuring tenants for their price. The measure was cached, but several threads
would take it at once for a large tenant, each holding up its other connections. An ordinary tenant was measured again for nearly every change.

| option | |
| --- | --- |
| measure on a worker, and price by the last result | Not built. It needs a rule for a tenant that has no result yet, and prices get staler |
| **a running count, which follows each group's records beside the catalog** | No cache, no timers, and as fresh as the catalog |

The HTTP threads went from 0.73 cores to 0.52 in calm, and from 1.25 to about 0.75 under the bullies. The copy for dry runs is now
also decoded on one thread, where it took them all. The two were measured together.

## What bounds each row now

**Other switches.** In the first three seconds the JVMs use 16 to 18 cores, against 12 or 13 in calm, and the controllers have 19. Meanwhile the
drivers do less than usual, so the new work is 7 or 8 cores. No kind of it stands out:

| cores above calm, in the two runs without the profiler | |
| --- | --- |
| collectors of the input controllers | 1.3 to 1.4 |
| compilers of the input controllers, on paths that never ran before | 0.8 to 0.9 |
| the first dry run's copy of the state at each input controller, and traces | up to 1.5 |
| lists, suggestions and refusals, from 15 full buckets | 1.0 to 1.1 |
| building the move's rules, and the logical collectors | about 0.7 |
| the bullies' own clients, in the generator's process | 1.2 to 1.8 |

That this is a shortage of CPU is inferred: the time that threads waited for a core was not measured. The next things to try are
a lower priority for the workers and builders, and dry runs that need no whole copy.

**The same switches** wait for the one move that gets a turn. It rewrites about 80,000 rules on each of ten switches, in those same
seconds, and their later changes cannot pass it. Nothing here made that part cheaper, and its stages were not timed apart.

**Any change** is bounded by the same move. The rest after it is still 40 s, so one move of 1,200 is accepted. That rest was
set by the cost of drafting. It was left, since a move that is refused, or that comes with other operations, still costs that much.

## Wrong guesses

- That the apply thread's pause set the p99. A move at a tenth of the cost left it where it was.
- That the median was tripled throughout, by floods. A table by seconds showed a start that took eight seconds to drain.
- That the collectors only needed room. With a soft limit of 4 GB, input and chassis controllers took 26 GB in place of 9 or 10,
  and one run was worse in every row: p99 220 ms on other switches, and 4.8 s on the same. Touching new memory may be why.
