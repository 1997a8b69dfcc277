# A fresh cluster that is offered 20,000 changes a second can refuse some for over 10 s

Status: open

**Found by** [the benchmark at the highest rate](../figures-0.7.0.md#a-backlog-and-the-highest-rate).

**How it showed.** `./tern bench --rate 20000 --duration 60s` took 12 and 18 s from a first sending, in two runs of 0.6.0.
On four cores, `--scale 0.05 --rate 1500` had 789 late changes. Each had been refused, and all were installed within 10 s of the sending that was accepted. That is what [the guarantee](../../docs/guarantees.md#time) asks above the capacity.

**Cause.** Until their code is compiled, the controllers have a fraction of their capacity. In that small run they read requests late for the first 8 s, and refused nearly all unparsed. So they did at 500 a second, which they bear once they are warm.
A backlog that was left after that also fell on the heaviest payers alone, since lighter ones always went first. And refusals before parsing took no account of age, so each retry was a new draw.

**Partial fix.** Changes that have been refused for 2 to 10 s get up to half of the room, the oldest first. At full size, on a busy host, 79 changes were then late in one run, against 6,045 and 10,040 with 0.6.0.
For the first cause, requests that were up to a second late were parsed while the layers below had room. The first 20 s then saved half as many changes, in one run, and 188 were still late. That was dropped.

Now only those are parsed whose key was first refused over 2 s ago, and no more than are refused (`LateReading`). These are runs of `--scale 0.05 --rate 1500 --duration 20s`, on four cores of a busy host.

| | Changes over 10 s from their first sending | The slowest from its schedule, s |
| --- | --- | --- |
| before | 857, 587, 325 | 27, 23, 21 |
| with no limit on those parsed | 11, 0 | 26, 22 |
| as it is | 8, 0 | 28, 29 |

The last column includes waits at the client, which sends a change only after those that it builds on. The first run passes the checker with `--overloaded`.

**Why it stays open.** That run saved 14,600 changes in its first 20 s, and 15,000 were due in the first 10. No order serves them all in time.

**At full size,** at `715859fd`, the checker found no change over 10 s from its first sending in [three runs](../figures-0.7.0.md#a-backlog-and-the-highest-rate). The benchmark failed all three: the slowest took 63, 15 and 59 s from its schedule,
and 594, 0 and 512 changes were not saved. No build without `LateReading` ran beside them.

**Cost.** In the first 10 s of an operator's flood whose clients retry with keys, lighter payers are sure of only half of the room.
In one pair of runs, a nearly cold cluster saved 429 changes a second of a flood with `LateReading`, and 586 without.

**Then `LateReading` was deleted,** and retries keep their age at every controller. [The new admission](../admission-by-progress.md#at-full-size) has the runs.
In [seven more](../one-verdict.md#20000-a-second) the checker passed, and the four slowest took 3.4 to 5.0 s from the first sending. From the schedule they took 14 to 19 s, since cold code had left up to 80,000 changes owed. No admission saves those sooner.

**Test.** `PatienceTest.aControllerThatLongReadsLateTakesAllThatHasRoom` and `aRefusedChangeKeepsItsAgeAtEveryController`. `SlowdownsTest.soAreThoseOfAFreshClusterThatIsOfferedNearlyItsCapacity` is expected to fail: its slowest change takes 16 s, since only half of the turns go by age.
