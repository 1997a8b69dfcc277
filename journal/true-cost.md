# Admitting a change by its true cost

## Problem

[Fair queues](queues.md) guessed beforehand which changes might be large, and limited the backlog by counts. Both failed.

| story, on 0.3.0 | what happened | cause |
| --- | --- | --- |
| 1,200 tenants each bind a port with 1,900 rules to one switch | about 900 changes took over 10 s, with at most one 429 | none of them looked large |
| a group with 105 port ranges, against 95 | all such tenants together saved 157 changes a second | every change of theirs looked large |
| three times the capacity, for half a minute | 7,179 of 16,931 accepted changes took over 10 s, and each refusal took 5 s | a wait of 5 s came on top of a backlog that was fitted to 2,000 changes a second |
| 400 requests about another tenant's large subnet | a third tenant's read took 1.4 s | the guess was made under the apply lock, before the 403 |

## Options

Only the last was built. The others were ruled out by reasoning.

| option | |
| --- | --- |
| A dry run before each change | It doubles the work, and misses the changes in flight |
| The leader applies ahead of the commit, and logs results | It needs uncommitted state, and still holds the apply thread for a change that it then refuses |
| The state machine sends every large change back once, with its cost | It needs no state. But a port that is its tenant's first on a switch is large, so the changes that set the p99 would take two commits |
| Each controller works out the same order of deferred changes, and sends its own | They measure different times, so they would disagree, and the leader's would always win the race |
| **The state machine counts against a logged budget, and defers; a later budget names who goes** | A calm change takes one commit. One author decides the order, and a wrong author costs only time |

The budget says which changes it accounts for, and the state machine keeps counting the later ones. Simply starting afresh with each budget
would fail just when it matters: a budget is most likely to be stale while a long change is being applied. Only the two thresholds of 100, and the way of
counting, are frozen into old logs. All limits travel in the budget.

A change that reaches many resources is stopped before it touches the store. Its rules are then unknown, so it waits for all its tenants' switches.
Otherwise a move of 19,900 ports would be applied, undone and applied again.

## What is bounded

| what | bound | who waits |
| --- | --- | --- |
| saved work that is not written | 128 units, and what drains in 2.5 s; in 2 s while changes are refused | everyone, lightest first. Light tenants have a quarter more |
| a controller's changes on their way to the log | 256, and what drains in 125 ms | the same |
| the queue before the log | what is served in 1.5 s; in 0.25 s once refusals have lasted a second; 5,000 until it is timed | the heaviest payers are refused |
| rules that a switch owes | 25,000, and one change | changes that write over 100 to it |
| rules that all switches owe | the limit on one change | the same |
| resources that large changes reach between two budgets | 2,000, and one change | changes that reach over 100 |
| the apply thread | a tenth for large changes of tenants over their share | those tenants |
| a tenant's changes on their way to the log | 16; one if it is over its share | that tenant |
| a tenant's time on worker threads | a tenth of a processor, while it has several jobs waiting | that tenant |

A deferred change is refused once its wait and its writing would pass 7 s, at the speed that its switches have lately shown.

## Results

`ModelCluster` runs the real `Admission` and the real counting, on a model of the log and the switches. At three times the capacity:

| capacity, changes a second | saved, of the capacity | worst, at the onset; later | a refusal: mean; worst |
| --- | --- | --- | --- |
| 300 | 0.997 | 5.3 s; 3.1 s | 52 ms; 710 ms |
| 1,000 | 0.999 | 4.8 s; 2.8 s | 66 ms; 710 ms |
| 6,000 | 1.000 | 4.8 s; 2.7 s | 101 ms; 710 ms |

The stories above, one run each on 8 cores of a busy machine:

| story | now |
| --- | --- |
| 1,200 bindings | none took over 5.0 s from its accepted sending. They drew 3,203 refusals, and a small tenant on that switch waited 1.6 s at worst |
| 105 port ranges | 399 of 400 changes a second, as with 95 |
| three times the capacity | none of 24,656 took over 7.5 s, and the median refusal took 9 ms |
| forbidden requests | the read took 28 ms |
| eight moves of 19,900 ports at once, each taking 1.7 s | three were saved within 5.2 s, and five refused. A bystander waited 1.5 s on their switches and 0.3 s on others |

`tern bench` on a quiet 32-core virtual machine, as of `3bd21b16`. Each row is one run, at full size and of 15 to 20 s unless it says otherwise, after 5 s of warm-up. The checker passed all but the last.

| scenario | wanted | result |
| --- | --- | --- |
| `crowd` | 10 s; bystanders 3 s on that switch and 500 ms on others | worst 3.6 s; revocations 64 ms and 45 ms; no 429 to others |
| `bully` | the same | worst 5.5 s. Same switches 1.9 s. **Other switches 1.06 s** (p99 758 ms), and their revocations 382 ms. No 429 to others |
| `heavy`, for 10 s at scale 0.2 and 200 changes a second | 0.3.0's times | moves 0.81 s, drain 1.62 s, import 2.12 s; 0.3.0 took 1.00, 2.46 and 2.53 s in the run before. Other work of this release has its part in that |
| `--rate 20000 --retry-for 0` | no 429 | none; worst 1.15 s. 4% of the changes got a 404, and I did not look into why |
| `overload --targets leader,logical,chassis` | 10 s; refusals 1 s | 18,100 of 20,000 saved a second; refusals 11 ms at the median and 430 ms at worst. **4,854 changes took 10 to 10.9 s** |

That last run offered only about 1.1 times the capacity. I did not find the cause of its late changes. The median took 2.2 s, as intended, so my guess is a stall
after the kills or a starved minority, on top of that backlog. Three times the capacity was run only in the model and the story above.

`OverloadTest` keeps every promise, but fails its own limit of 1 s for a refusal at p99, on 8 cores of a busy machine. With the logical layer slowed it gave 1.1 s, then 1.3 s
with a flood's changes refused after 400 ms, and then 1.03 s with operators refused unparsed while a refusing controller is short of time. With the chassis layer slowed it passed
twice, and then gave 1.01 s. In a like run most slow refusals had lain unread, while cold controllers lacked CPU. 0.3.0 passed it, on another day.

The least speed of a switch in the guarantee is arithmetic: 4.5 s of waiting, 1 s for what the switch owes, and 3 s for the change leave 1.5 s for a failure.
No run here measured how many rules a second real Open vSwitch writes.

## What I got wrong

- **Every controller took all the room that it saw.** Whichever looked first after a report got all of it, and in the model another controller's
  changes waited until their time was up: 8.3 s in all, against 2.7 s now. Under contention each takes a quarter at a time.
- **Speed was what drained in the last second.** Slowed logical controllers take all that waits in one step, and report when they are done. A step that had taken
  three seconds then counted as one second's work, and the next step was twice as large. The steps also looked like stalls, so no overload was ever recognised.
  On real processes 2,314 changes took over 10 s, though the model passed. Speed is now timed from the step before, and the model has that story.
- **A change that had been told to stay could be passed by every lighter payer,** and was refused after 5 s. Letting it pass everyone would delay the light
  tenants. It now counts as four times lighter.
- **Payers were ordered by units, of which a change is at least one.** A tenant that changed one port was then as heavy as those that changed ten, and drew 151 refusals.
  The order now goes by the work itself.
- **Two seconds of backlog at all times.** Layers that keep up with a delay of two seconds were then refused work, as `OrdinaryLoadTest` showed.
- **Every large change was followed until its switches had it.** In an overload that took about a quarter of the `installs` thread. Now only those on a switch that owes much are.
- **That the chassis layer's word of progress covered its own overload.** It left out switches with many rules to write, and went by the median of the rest. A starved minority's merged
  updates look just like that. A twentieth of a shard's switches that answer, and have owed a group for two seconds, now count too. This came from reading, after a run at
  20,000 changes a second had collapsed; no run shows what it gains by itself.
- **That this would be less code.** The guesses, the baton and the lock went. But the budget's format, the counting, the turns and the timing of switches
  are larger: about 1,700 lines, from 1,230.

## Connections and readers

A full server used to answer 503 to whoever came next. A fixed share for each tenant cannot work, since a connection shows no token until its first request.
So the caller that has the most loses its oldest, and strangers count as one caller.

Each reader of events looked at the history twenty times a second, and 9,000 idle ones took 3.6 cores. Waking them from the apply thread would put them on
the path of a change. One job now reads each new group once, and wakes the tenants that it names. A woken reader skips what it slept through.

## What is not covered

- Changes of up to 100 rules for a switch are not counted against it. Counting them would cost the widest tenant a step for each of its switches, in every change.
- Until the feature level rises there is no budget, and only the queue protects.
- A switch that has not been timed is taken to write 100,000 rules a second.
- The log's own queue still refuses by age. Admission keeps it far shorter than that.
