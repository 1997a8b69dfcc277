# Views: taking reads off the apply thread

In 0.2.0 every read ran on the apply thread, between log entries. A tenant that deleted missing names 190 times a second,
within its rate, held another for 8 s, since each refusal compared 200 names of 128 characters, on every replica. A dry run
changed the live store and undid it, so an exception in between left one replica different from the rest.

The catalog's own maps and the sandbox that are described here were later replaced: see [one-copy](one-copy.md).

All times here were taken on a shared machine, at load averages of 25 to 85. Compare them only within a table.

## What readers get

`experiments/views/run` has the ways take turns on one state of 60,000 ports. It gives the apply thread's CPU time for a
change, as the median of 15 turns.

| | µs a change | |
| --- | --- | --- |
| no view | 15.4 | |
| copy on write: a capture every 10 entries | 24.7 | a lower bound, since a capture has no index of names |
| persistent maps, updated by the apply thread | 25.7 | |
| **persistent maps, updated by the readers** | 14.4 | and 10 µs on a worker; 14 MB |

With copy on write, the readers decide how often the apply thread copies, which is the old fault again. In the way that was
kept, the apply thread puts each group's records in a queue and wakes nobody. A reader passes the log's read barrier, works in
what is queued, and has a `Catalog` that never changes. A timer does the same every 50 ms. The maps are PCollections' and are
sorted, so a page no longer scans all of a tenant's names.

The price: readers wait while a large change is worked in, and for half a second after a snapshot is loaded.

## Dry runs

A dry run needs more than the resources: every index, and what allocation remembers.

| | a small dry run | |
| --- | --- | --- |
| on the live store, undone in a `finally` | | not built: it still holds the apply thread, and the undoing can fail too |
| a store filled from the catalog with what the change reaches | | not built: a second list of everything that a change may read |
| a new copy of the machine for each | 300 to 840 ms | and 3 ms of the apply thread |
| **one copy that follows the log** | 13 to 48 µs | 36 MB, and the log applied twice |

The `Sandbox` is made from a snapshot's bytes, so it has whatever a later release adds to the state, and shares no object with
it. It is dropped if a dry run throws, if its hash chain departs from the log's, or after five minutes without use. So the first
dry run after that pays for the copy: 1.1 s through the API on the busy machine, and then 8 to 36 ms.

## Suggestions and retries

A retry must get the first answer, and "did you mean" is part of it. But the names may have changed by then.

| | |
| --- | --- |
| work the suggestion out afresh | the answer differs |
| none for a change with a key | the `tern` command always sends one |
| look for missing names before the log | a second copy of how references resolve, run for every change |
| **refuse without using the key, explain on a worker, then log the whole refusal** | a keyed 404 takes two commits; the second runs nothing |

The first plan was to drop suggestions from the log at once. But stored answers count against a tenant's room for keys, so
members of two releases would have disagreed on when that is full. Until the feature level rises the old suggestion is still
made in the log, by an edit distance that gives the same results from a narrow band of the table.

With all this, the other tenant's worst change in the case above took 31 ms, and 38 ms in calm.

## Workers

Each tenant has one thread of a pool at a time, and its other jobs wait in its own lane. That replaced the limit of 16 dry runs
and traces, which one tenant could use up for all. With eight tenants listing 1 MB pages as fast as they could, a ninth's
reads took 35 ms at the median and 130 ms at worst. Jobs are not interrupted, so with both compiling threads busy a trace waits
for one other trace.

## What else a request can cost

CPU time of the apply thread in a tenant of 16,000 ports or 240,000 rules, where an ordinary change takes 16 µs:

| | 0.2.0 | now |
| --- | --- | --- |
| a refused delete of a subnet or group in use, which sorted every referrer to name one | 2.4, 1.9 ms | 0.08, 0.12 ms |
| one change with 16,000 names chosen to have one hash | 6,900 ms | 114 ms, as with any names |
| a port that gets the last free address, or finds none | 0.37 ms | the same |
| an empty patch of 240 groups of 1,000 rules | 69 ms | the same, and priced |
| a refused move of a subnet | 66 ms | 98 ms, and priced |

The search for an address is bounded by the tenant's ports and was left. Colliding names are now kept in a tree. Tenants
choose MACs too, so their hash is now seeded; that case was not reproduced.

## The apply thread's speed

`ConfigBenchmark` gave a median of 87,000 changes/s before this work and 83,000 after, in ranges of 73,000 to 123,000 and
76,000 to 98,000, which settles nothing. `experiments/views/run LIB...` compares builds in one process, in turns:

| | µs a small change | ms for 10,000 new ports |
| --- | --- | --- |
| 0.2.0 | 11.6 | 48 |
| with interface ids and seats, loaded twice | 15.4, 16.0 | 70, 77 |
| and with views and conditions, loaded twice | 16.2, 16.9 | 74, 86 |

So this work costs 5% at most, which is about what two copies of one build differ by. Ids and seats cost a third. The guess that
`Lookahead` would win that back was wrong: with their tables added it gave 17.6 and 17.8 µs, against 17.5 and 18.1, and was not kept.

## Listing every port

`tern get ports` made a request for each of 3,000 tenants. With one list across tenants, and no regular expression or flush for each
row, 60,000 ports took 3.2 s in place of 4.2, and `tern get all` 4.4 s in place of 8.3. On that busy machine the command took 1.1 s to
start. The server's part is 0.7 s; the rest is the client's parsing and collecting, which was left.

## Conditions

An ETag is the cluster's id, the revision, and a digest of what was printed. Revisions count all changes, so a name that is made
again has a new one, and a restore changes the id. A read compares the whole tag, so a port that came up is not "not modified".
A write compares only what the log knows, so `up` never fails one. Turning the header into `if_revision` at the API needed no
new command, but could not express a list or `*`, and a retry would have failed its own condition.

RFC 9110 allows no ETag on the answer to a `PUT` whose content was altered, as it is by allocation. Tern sends one anyway,
since that answer holds the resource as it was saved.
