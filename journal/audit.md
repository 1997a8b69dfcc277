# Auditing conditions, views and edits by hand

The audit judged the eight promises. Conditional requests, reads on views, shared budgets and the flow monitor
came after it, and only their authors' tests had tried them.

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| How to judge a 304, a 412 or a view | search for a linear order; use the committed one | The committed order, which names each write by its idempotency key. Each answer must fit some state between the last write acknowledged before it and the last one sent. That takes one pass |
| When to edit tables by hand | in a fault of their own; all the time | All the time, on six switches. Both wrong answers below needed an edit during another fault |
| How to tell an edit from a bundle in a log | spare the edited switches; recognise each edit's line | By its time and its shape. All other lines stay under the old verdicts, and a table is compared again from the bundle that repairs it. `tern check` gets only the other switches |
| Starved cores | stretch the bounds; show the load | A late change is printed with the number of runnable threads, and still fails |

One verdict had to change. A change to twelve tenants is now large and waits its turn, once for 24 s. For such changes
alone, the 10 s run from when the client was last told to return. A 429 for the cluster's load still excuses nothing.

## What it found

All on a shared machine, with 50 to 200 runnable threads for 32 cores. Later runs, after the fixes, showed none of these.

| Finding | How it showed |
| --- | --- |
| An input controller that had lost only the chassis layer asked for waits of 11 s, while the others refused nothing | a client that obeyed took 11.03 s |
| After both replicas had lost a switch for seconds, one wrote on top of an edit, and the status called the switch good | for 40 ms, with an edit 6.8 s old |
| With no majority, the status left out two flushed switches | for 8 to 10 s, at 4,000 switches. Then 7 of 60, by flushing, restoring old flows and flushing again |
| A tenant's `Retry-After` can be too short, since a node answers before it has heard what was spent elsewhere | 14 of 102 returns were refused again |

## Wrong guesses

- I took a switch with an old version rule for wrong. Restored flows are right if no rule has changed since.
- I held that a bundle from version 0 must give a whole table. A second edit can land between the resync's read and its write.
  The monitor then reports it, and the repair took 16 ms.
- I counted a late retry's 429 as part of the first attempt's wait, which would have hidden slow installs of large changes.
- The audit ran `./tern` for each fault, so a change to the sources rebuilt the product in mid-run. It now builds once.
