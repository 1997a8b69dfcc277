# The 10 s bound, measured for 0.5.0

## What Open vSwitch writes

One Open vSwitch 3.1 with the user-space datapath and no traffic took 18 changes through Tern. They added or removed 24,000 to 60,000 rules, for security groups or for 4,000 ports.
`ovs-vswitchd` wrote 62,000 to 157,000 rules for each second of its CPU time, and 134,000 at the median. So the guarantee's 25,000 a second needs at most 40% of a core.
The machine was too busy for the times on the clock to mean much. Revalidation under traffic was not measured.

## Faults at twice the load

4,000 simulated switches and 4,000 changes a second, on a free machine of 32 cores. One controller of each layer was hit for 12 s. Every change was saved, and the checker passed each time.
The first column is of `0c051ba7`, and the others of `70550a8d`. Each cell is one run's slowest change, from when it was due.

| `--scenario` | seed 21 | seed 22 | seed 23 |
| --- | --- | --- | --- |
| `kill` | 203 ms | 291 ms | 235 ms |
| `pause` | 228 ms | 395 ms | 243 ms |
| `cut` | 266 ms | 336 ms | 279 ms |
| `cut-in`; `cut-out`; `cut-switches` | 270 ms | 412 ms | 195 ms |

Only the pauses drew 429s: 35, 129 and 107. They took 12 s, so they came from the controller that woke, for requests that others had long since served.

## A minute of overload

`--scenario overload --targets leader,logical,chassis`. The checker passed each time. Pauses and cuts were not tried under overload.

| Code | Offered a second | Seed | Saved a second | Worst, from the accepted sending | 429s | Their p99; worst |
| --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 20,000 | 11 | 19,400 | 3.6 s | 14,533 | 0.69; 3.0 s |
| `0c051ba7` | 20,000 | 11 | 19,900 | 1.4 s | 0 | |
| `0c051ba7` | 30,000 | 12 | 22,300 | 6.0 s | 352,785 | 0.56; 4.0 s |
| `0c051ba7` | 30,000 | 13 | 17,500 | 4.4 s | 570,186 | 0.43; 0.76 s |
| 0.4.0 | 30,000 | 14 | 13,400 | 6.9 s | 785,981 | 0.67; 4.7 s |
| `70550a8d` | 30,000 | 14 | 18,000 | 5.6 s | 568,040 | 0.60; 4.6 s |

The host was busier in 0.4.0's second run, so it shows no gain. One refusal or more passed the stated 4.5 s by 0.1 s. In each run at 30,000, about 6,200 sendings got no answer; the kill cuts connections, but they were not traced.

On five starved cores, the tester's story with 2,500 clients took 8.7, 8.9 and 11.2 s before [the fix](bugs/overload-with-three-kills.md), and 7.8, 7.8 and 7.4 s after it.
It saved 14,000 to 32,000 changes before and 10,000 to 13,000 after, on a machine that was about twice as busy by then.

## Impatient clients

A tester had seen changes go unanswered for 30 s, with 8,000 switches, a kill in each layer, and clients that gave up after 0.3 s. That harness is lost.
The load generator, patched to hang up after 0.3 s, saved every change in two such runs, within 0.34 and 0.44 s. Few of its changes lived to be given up, and it bounds its connections, so this does not settle what happened then.

## Tests that were changed

- `BusyTwinsTest`'s busy survivor has a second more to say that it has handed back. 0.4.0 fails the earlier form in 4 seeds of 20, and this release in 8. The twin must still serve all at once, and the bounds on delay and on reads now cover that second.
- The audit took any deletion of a base rule for a flush. A repair may now delete a table and write it again in one bundle, so on a switch that has been edited it asks whether the rule is there after the bundle.

## The audit on starved cores

Four short audits ran from a 16-digit group, on five cores that other work shared. One held the bound, with 7.6 s. Three broke it, with up to 20.8 s, and nothing else.
In the one that was traced, the two input controllers that were left answered 503 for 17 s after the leader's death. Elections that run out of time are a guess. None ran on free cores.
