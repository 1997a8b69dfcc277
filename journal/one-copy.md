# One copy of the state

An input controller held its configuration up to four times: the store, a catalog of persistent maps for reads, a sandbox for dry
runs, and footprints for prices ([views](views.md)). Each of the last three followed the log on a worker. That showed in three ways:

- At 100,000 switches a controller peaked at 7.3 GB where 0.2.0 took 3.9, and refused for 28 s after a restart, against 20.
- Beside a hundred tenants that kept moving subnets, a dry run took 54 s. The sandbox had to apply all their changes first.
- On a calm load the input layer took 0.2 to 0.4 cores more than 0.2.0's.

## Options

| | |
| --- | --- |
| read the live store under a lock | not built: a list or a dry run holds up changes, which was 0.2.0's fault |
| keep the catalog, and fill a small store from it for each dry run | not built: it keeps the second index, and needs a list of everything that a change may read, some of it across tenants |
| a library's persistent maps as the only store | not built: the catalog's three maps cost 9 µs a change, and a change writes to about twenty |
| **tables that are written in place until someone takes a copy** | kept |

A `SharedTable` is a tree of small hash tables, each stamped with the *edition* that made it. The store writes in place to parts of its own
edition, and copies any other part first. Taking a copy only starts a new edition, so it takes microseconds at any size. A `Catalog` is such a
copy that nobody writes to. A dry run is a change made in a copy, which is then dropped: nothing is undone, nothing follows the log, and
an exception spoils nothing. A snapshot freezes the resources in the same way. What allocation remembers is in the same tables.

[views](views.md) rejected copying on write, because readers then decide how often the apply thread copies. They still do, but two things bound it.
All readers between two entries share one catalog, and a write copies at most 384 entries of each table, however large the tenant.

Names are not kept in order, except those of switches and tenants. A list sorts the tenant's names, and a long one keeps them for its next page.
A name is found by a 64-bit hash, seeded in each process. Should two collide, the process stops, and starts with another seed.

## Figures

`experiments/one-copy/run` gave these, on a shared machine with the controllers' JVM options, before changes were metered for fair queues. Compare them only within a table.

The state of `tern load --scale 25`: 100,000 switches, 75,000 tenants, 1.55 million ports and 100 MB of answers. Loading had 8 cores.

| | `d01a660`, without its footprints | now |
| --- | --- | --- |
| from opening the snapshot to the first read | 15.6, 15.8 s | 4.2, 5.1 s |
| live heap | 1,526 MB | 1,230 MB |
| the same, after a dry run | 2,496 MB | 1,236 MB |
| the first dry run; the median | 5.8 s; 34 and 57 µs | 0.03 s; 27 and 38 µs |
| printing every port, in pages of 1,000 | 3.6 to 5.6 s | 3.1 to 4.7 s |
| writing a snapshot | 0.9, 1.5 s | 1.5, 1.9 s |

CPU time for a change at 60,000 ports. The builds took turns on one log, and all but 0.2.0 ended on the same hash chain.

| | µs |
| --- | --- |
| 0.2.0, which has no interface ids or seats | 7.7 |
| `d01a660`: the store; with its catalog | 10.7; 20.0 |
| tables split 32 ways at 96 entries | 14.1 |
| **32 ways at 384**, later [16 ways](apply-thread.md) | 12.6 |
| 16 ways at 768 | 12.3 |

With a read after every entry, the worst that readers can do, the three shapes took 1.9, 1.6 and 1.7 times the old store's time.

So the apply thread itself is a sixth slower than it was, and the work in all is over a third less. **0.2.0's cost was not reached.** Ids and seats
are most of the gap, and the profile is flat.

## A whole controller

`experiments/one-copy/alone` gives one input controller that state through its API, with no layer below it, and then 4,000 changes a second
for 40 s. It then kills it. Each pair ran side by side on 8 cores, once.

| | peak resident | acknowledge p99 | first read after the kill | peak since then |
| --- | --- | --- | --- | --- |
| `d01a660` | 5.1 GB | 49 ms | 16 s | 4.7 GB |
| one copy, and fair queues | 4.5 GB | 6.7 ms | 14 s | 3.0 GB |
| the same again | 4.1 GB | 3.6 ms | 14 s | 3.1 GB |
| and both changes below | 4.1 GB | 3.7 ms | 11 s | 2.4 GB |

Loading takes about 5 s of that, and replaying the log most of the rest. So a snapshot is now due after a tenth of its own size in log, where it
was a third; the rest after each still holds snapshots to a tenth of a core. That changes nothing below 6 MB. Allowing garbage of once the live
heap, in place of twice, did not lower the peak, and was not kept. The aims of 2 GB and 5 s were missed, and no run on separate machines has repeated this.

Beside the hundred busy tenants, with fair queues too, a dry run now takes 0.1 s at worst.

## Wrong guesses

- Small parts were meant to make copies cheap. They were slower even with a read after every entry: 4,000 entries split into 1,024 parts of
  four, and reaching a part misses the cache once more.
- The first parallel load let each index work out every port's claims for itself, which took a third of its 27 s of CPU. Now they are worked out once.
- Most of the heap was expected to be the copies. The catalog was only 0.3 GB, since it shared the resources. Of what is left, half is the
  resources and answers themselves, and a third the tables of claims and keys.
