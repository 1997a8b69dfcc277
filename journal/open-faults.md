# Known faults and gaps

No run has shown a lost change, or a table that is not a prefix. This page lists what is known to be wrong or unfinished.

## Answers and promises

| what | where |
| --- | --- |
| A switch whose round trip suddenly rises to about a second can pass the 10 s bound, with no 429 | [separate-machines](separate-machines.md) |
| If a switch lately answered late, and its driver alone is cut off from it, the twin waits up to 6 s. An edit by hand is unseen meanwhile. This was found by reading, and has no test | the same |
| By arithmetic, a cluster that is at its capacity, and suddenly drops to a quarter of it, can pass 10 s for what it has accepted | [true-cost](true-cost.md) |
| **The 10 s bound broke** in `tern bench --scenario overload --targets leader,logical,chassis`: 4,854 changes took up to 10.9 s. The cause is not known | [true-cost](true-cost.md#results) |
| `OverloadTest` fails on 8 busy cores: a refusal takes over 1 s at p99. Beside bullies, changes on other switches took up to 1.06 s, where 500 ms is wanted | the same |
| Changes of up to 100 rules for a switch are not counted against it, so a stream of them can outrun one slow switch with no 429. Until an upgrade from 0.3.0 is finished, no change is | the same |
| After a flush by hand, a stalled replica can fill the switch with an older group, whole, before it is brought up to date | [audit](audit.md) |
| Old copies of most disks, on machines that also rebooted, start no new history. Nor does a forced recovery in the middle of an upgrade. A clock that is set back can repeat numbers | [new-history](new-history.md) |
| A cursor that holds a stuck change gets 410 once all input controllers have restarted together. After such a restart with a dead switch, the status gives `installed: 0` as a lower bound | [true-answers](true-answers.md) |
| `up` does not notice an internal device that is set down. Nobody reports a guard that is not running | [seats](seats.md) |
| A guest that fills the second half of the connection table before it is counted is not limited in time | [ordinary-hypervisors](ordinary-hypervisors.md) |
| Of eight simultaneous moves of 19,900 ports on the same switches, those that could not end within 7 s get a 429: five on 8 cores. While the HTTP threads stay behind, all operators are refused alike | [true-cost](true-cost.md) |
| `tern check` cannot judge a cluster after a forced recovery, as it needs every group from the first | |

## Speed

- The misses on one machine are in [figures-0.3.0](figures-0.3.0.md), and those on many in [separate-machines](separate-machines.md).
- On real Open vSwitch a change is slower than under 0.2.0, which did no seating: see [real-switches](real-switches.md).
- Restarting all controllers takes 11 s, against 0.2.0's 7. Beside bullies, the worst change on other switches was 0.2 s on one host and 1.2 s on another. Neither was looked into.
- Applying a change costs more than it did, so 15,000 a second collapses on a slow host: see [apply-thread](apply-thread.md).
- Changes that are sent to an input controller on a slow path still pay its delay.
- Ten times the size and rate has not been run since 0.2.0, and 1,000 machines never. On separate machines, overload was run only at 1.2 times the capacity.

## Tests and code

- The audit's excuse for edits in a takeover is wider than the guarantee, and the simulation's story of edits has audits frequent enough to hide a monitor's miss.
- No test covers overload among a minority of switches that the leading replica has left to its twin. It does not count towards refusing.
- The audit does not try `up`, seats or forced recovery. Only their own tests do.
- The systemd units, the guard's included, have never run under systemd. `tools/kernel-test` was not run whole on this release, only some of its cases.
- Admission is about 1,700 lines without the estimates that old logs need. That is over 400 more than in 0.3.0, where fewer were wanted. Main source grew by about 3,700 lines since `d01a660`.
