# The apply thread

Every input controller applies every change on one thread. With 600,000 ports a change took about 33 µs
there, so 20,000 a second kept it 70% busy ([scale-out](scale-out.md)). The aim was 10 µs. **That was
missed**: a change now takes 0.5 to 0.75 of the time that it did, and makes 40% less garbage.

## Measuring

`experiments/apply-path/run` writes the log that `tern load` would cause, and times the state machine,
the answers and the history on it. The machine was shared, at load averages of 25 and up, and one build
gave 16 and 24 µs within a minute. So builds are compared in one process, in turns of 20,000 changes
(`run versus`). Ratios mean more than times.

Two things explained the cost:

- **A cache miss is very dear on these virtual machines.** Chasing pointers through 1 GB took 510 to 560 ns a
  step, or 345 on huge pages. Sixteen chains followed side by side took 17 to 27 ns a step.
- **Misses were only half of it.** After the first step below, a state of 1,700 ports still took 8 µs a
  change, in a flat profile.

## Options

Scale 10, µs a change, in two periods of 600,000 changes. Each row has the ones above it, but the last two
are alternatives. Shenandoah is generational, and on huge pages.

| | ZGC | Shenandoah | |
| --- | --- | --- | --- |
| version 0.1.0 | 32, 34 | 21, 22 | |
| flatter tables, and less work | 23, 25 | 16, 17 | kept |
| looking ahead on the same thread | 17, 20 | 15, 15 | removed later |
| the same, with decoding and hashing on a second thread | 18, 21 | 15, 15 | `helper-thread.patch` |
| decoding, hashing and looking ahead on a second thread | 17, 23 | 15, 16 | `helper-thread.patch` |

A later run of the final build against 0.1.0, on a busier machine: 30 to 19 and 32 to 21 under ZGC, 24 to
18 and 23 to 17 under Shenandoah, and 20 to 13 at scale 1 under ZGC.

**Flatter tables.** A name took about fifteen dependent loads to find, through maps of maps. `NameTable`
keeps each hash beside its resource. Claims were objects in one global map, and are now numbers in a
table for each subnet, network and switch. That table also lists the subnet's or switch's ports, so
two indexes went. Hashes are seeded in each process, since open tables have no defence of their own against
chosen names.

**Less work.** A command was encoded twice more, for its digest and for the history; both now take the
log's bytes. A deleted resource's fields are no longer built. Garbage fell from 11.0 to 6.3 KB a change (ZGC).

**Looking ahead.** Before 32 commands are applied, `Lookahead` follows all their chains of look-ups a link
at a time, only reading. The first version used the ordinary look-ups in short loops, and gained at most
12% under Shenandoah and nothing under ZGC: they branch on what they load, and a wrong guess there probably undoes
the overlap. The kept one reads slots without branching. One loop with a `switch` on the step lost a part of
the gain again, hence the eleven loops. It also gains 14 to 20% at scale 1, with two or three changes an
entry. The price is 300 lines that mirror what the state machine reads. They cannot change a result, but
if they fall out of step nothing fails.

They did fall out of step: seats and interface ids never got a trail. And no run of a whole cluster at ten
times the size showed that the gain reaches the time to install a change. So `Lookahead` and `Trail` were
removed. `ad3de4d` still has them. [schema](schema.md) has the times before and after.

**A second thread** gained nothing. The likely reason is that what it decodes or fetches lands in another
core's cache, and must be fetched again. Looking ahead there also races with the apply thread.

Not built:

- *Tenants in parallel.* Nearly every change of this workload takes or frees a port number on a switch
  and a key, and those depend on the changes before it. Whether it is refused depends on them too, so little
  would be left to run in parallel while results stay those of 0.1.0.
- *A short path for single ports.* It would skip the drafts, and is probably the way to 10 µs. But it
  would be a second copy of the rules, which must agree with the first for ever.

## The stall was a copy

The first plan was to change the collector. But a capture of the state cloned its tables, which takes
under a millisecond at scale 1 with the serial collector. At scale 10 under ZGC it took **46 to 178 ms**, at every snapshot and
for every logical controller that loaded. That fits the unexplained safepoint of 180 ms, though not a stall
of over a second. `KeyTable` now shares 1,024 small parts with a capture and copies each on its next
write: **2 to 3 ms**.

## Collectors

`run inputs`: three input controllers alone under the generator's load, with fixed heaps that were touched
at start. Shenandoah and G1 had huge pages, which ZGC gets only if the kernel allows them for shared memory.
G1 had a pause goal of 10 ms. One run each, of 55 and 40 s.

| acknowledgement, ms | scale 1, 2 GB, shared cores: p99 / worst | scale 10, 8 GB, 32 quiet cores: p99 / worst | longest pause there | CPU seconds a node |
| --- | --- | --- | --- | --- |
| **ZGC** | 15.9 / 32 | 14.5 / 41 | 4 | 181 |
| Shenandoah | 15.9 / 35 | 12.6 / 32 | 9 | 164 |
| G1 | 16.5 / 54 | 14.2 / 36 | 36 | 129 |

The differences are too small to leave the default, ZGC, and it did not stall. The runs end before
idempotency keys have filled the heap. On the apply path alone, paced, on busy cores, G1's p99 was 16 to 20
ms against 5 to 10 for the others.

## The same results

`run same` applies a random log with two builds. It compares answers, records, chain, history, dry runs,
lists and resources, and reloads the state every 500 entries. Against 0.1.0, eight logs of about 250,000
commands each were the same, half of the commands refused, as were 1.2 million changes of the workload.

## No leak

Heap after a full collection, in MB, with compressed pointers, by the log's clock. Keys expire from minute 10.5.

| minute | 0 | 10 | 15 | 20 | 30 | 40 |
| --- | --- | --- | --- | --- | --- | --- |
| scale 1, version 0.1.0 | 54 | 256 | 275 | 276 | 277 | 277 |
| scale 1 | 45 | 247 | 266 | 267 | 268 | 268 |
| scale 10 | 346 | 1,327 | 1,590 | | | |

The heap is hardly smaller, since most of it is not the configuration. At scale 10 the history takes 128 MB,
the answers 633, and their index up to 512. That index was still doubling its last tables when the run
ended, at 12 MB in 100 s. Packing each of its entries into one word would halve it.

The workload is level too: its estimate of rules stays between 3.21 and 3.26 million for 40 minutes. So
the growth to 6 million in a long run with faults did not come from its schedule. Deletes that the generator
gave up are one candidate; that was not checked.

## Wrong guesses

- Subnet moves were thought to write a third of the ports. Each moves 21, which makes about 1%.
- The first runs of `run inputs` collapsed under every collector. They had too few cores. And with no layer below,
  nothing settled, so released port numbers stayed unusable and changes were refused. It now records the settling itself.

## After the state became shared

With [one copy of the state](one-copy.md), this thread took 0.55 to 0.8 cores at 15,000 changes a second, where `d01a660` took 0.35,
and that rate collapsed ([pace](pace.md)). With 1.5 million ports it stalled for up to 800 ms while the heap grew by 1 GB.

- **A snapshot froze every index**, though it writes only the resources. So after each, the changes copied most of the state.
  Now it freezes the tables of keys and those of allocation, and no index.
- **So did each call for the status**, to list the switches. That list is a persistent map, and needs no freezing.
- **A search waited for its array's length** before it could fetch a slot, and loaded the objects of the keys that it passed.
- **Tables split 32 ways had many small parts**, few of them in the cache. They now split 16 ways.

`experiments/one-copy/run BUILD apply` gave these, on 8 cores of a shared machine. The builds took turns on a log of 15,000 changes a second, and
ended on the same hash chain. A snapshot was captured after each second of log at 60,000 ports, and after every three at 600,000.

| mean µs, and KB allocated, for a change | 60,000 ports | 600,000 ports | 60,000, with a list after every entry |
| --- | --- | --- | --- |
| `d01a660`, without its catalog | 13.6; 7.1 | 14.8; 7.3 | |
| before | 19.4; 10.5 | 25.3; 12.5 | 26.2; 48 |
| without the copies, and with the shorter search | 18.0; 8.6 | 22.9; 9.1 | |
| **and split 16 ways** | 18.1; 8.6 | 21.6; 9.1 | 26.4; 60 |

Parts of up to 768 or 1,536 entries took about a tenth less time than the third row at 600,000 ports, and 13 or 20% more with a list after
every entry. At 768 a dry run copied more than its test allows, so the bound stays at 384.

`tern bench --rate 15000 --duration 15s` ran twice on an idle 32-core machine, and the checker passed.

| | install p50 / p99, ms | acknowledge p99, ms | cores for each apply thread |
| --- | --- | --- | --- |
| with parts of 768 | 27 / 89 | 36 | 0.47 |
| as kept | 29 / 68 | 32 | 0.50 |

The host stole under a second in each, against 41 and 55 s in the runs that collapsed, and the build from before was not run beside them. So **these
runs do not show that the changes cured the collapse**: the first table gives them only 7% at this size. A thread that is half busy can still fall behind on a
slow host. Nor was the stall at 1.5 million ports looked for again. The copies after a snapshot are only its likely cause.

**`d01a660`'s cost was not reached.** A table is still a tree where it was flat, and a third of the time goes on searching tables.

The wrong guess was that copying and metering made most of the gap. Sparing the copies saved a tenth or more of the garbage, but no time that could be measured
at 60,000 ports. In a running controller `RewriteEstimate` took 6% of the samples, charging the payers 3%, and handing on the answers 2%. On a calm
load nothing takes a catalog. Lists, traces, waits for ports and dry runs still freeze everything.
