# Heaps for large and small clusters

## Problem

A cold cluster at 20,000 changes a second falls behind and breaks the bound. We suspected the first touch of memory, which is slow on a fresh virtual machine.
A cluster of 20 switches has the opposite fault: it holds over 2 GB, for 136 MB of live objects.

**No default has changed yet.** G1 is the design to carry on with, and touching ahead lost. [What is left](#what-is-left) says why nothing was adopted.

## The designs

`experiments/heaps/variant` makes each from `6775ed4b` with `heaps.patch`. `run` and `small` measure them.

| Name | Variant | What it does |
| --- | --- | --- |
| today | `z` | ZGC, with `HeapTarget` |
| ahead | `ahead` | A thread has Linux fill ZGC's heap file, with `MADV_POPULATE_WRITE`, up to 1.3 times the heap or its aim |
| G1 | `g1+young96` | 96 MB of young generation, four threads, huge pages, short pointers, and its own class archive |
| **steered** | `g1+steered+young128` | A thread begins a concurrent cycle when the old generation passes 1.3 times its least size since the last cycle, plus 128 MB |
| steered, 32 | `g1+steered+young32` | The same, for shorter pauses |
| inputs only | `g1+steered+young128+only-input` | The lower layers keep ZGC |
| capped | `g1+capped+young128` | Not steered, with `-Xmx1500m`. A larger cluster would not fit, so this only shows what is possible |

Each set of runs had a fresh 32-core virtual machine, and took its variants in turn. Compare only within a set.
Only a set's first run found all memory fresh. Before most later ones, a file took 5 GB more of the memory, to push the heaps towards fresh pages. We did not check how far it did.
**Waited** is the seconds that the machine's CPUs waited for their host. Above 50, a time says more about the host than about Tern. Memory is the PSS of nine controllers.

## A cold cluster at 20,000 a second

The options were `--rate 20000 --duration 20s --warm-up 0s`. **These runs were not checked.** Times are of the 1% of changes that wait until they are installed.
The late p99 is of those due after second 10. Work is the CPU time of all threads but compilers, collectors and the one that touches.

| Set | | Waited | 429s, thousands | Late p99, s | Worst, s | Work, CPU s | Most GB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | today | 93, 83, 81, 52 | 596, 335, 584, 258 | 25, 16, 21, 14 | 34, 27, 31, 25 | 417, 342, 386, 313 | 11.0 to 11.3 |
| 1 | ahead | 49, 43, 36 | 322, 275, 412 | 17, 15, 17 | 28, 26, 28 | 343, 312, 344 | 16.1 to 18.3 |
| 1 | G1 | 47, 66, 35 | 29, 56, 55 | 6.8, 8.6, 6.6 | 17, 19, 17 | 238, 245, 244 | 18.5 to 19.1 |
| 2 | today | 1 | 127 | 10.3 | 21 | 292 | 11.7 |
| 2 | **steered** | 1 | 13 | 0.79 | 8.0 | 240 | 8.9 |
| 2 | steered, 32 | 1 | 119 | 10.8 | 21 | 229 | 8.8 |
| 2 | capped | 1 | 26 | 0.39 | 6.6 | 249 | 6.1 |
| 3 | today | 828, 288, 76 | 1,004, 734, 334 | 40, 29, 16 | 50, 32, 27 | 448, 462, 335 | 10.0 to 12.0 |
| 3 | **steered** | 36, 102, 50 | 78, 128, 17 | 10.9, 8.9, 2.9 | 21, 19, 12 | 267, 234, 229 | 9.4 to 10.3 |
| 3 | inputs only | 546, 46, 324 | 638, 35, 586 | 31, 8.9, 28 | 37, 20, 37 | 401, 260, 397 | 11.3 to 11.7 |

Set 2 is the only quiet one, and has single runs. In set 3 the host happened to favour steered, so its times prove little.

- **Touching ahead gained nothing** against today's quieter runs, and took half as much memory again. The working threads still took 1.2 to 1.5 million page faults, against 1.2 to 1.3.
  ZGC's heap is shared memory on small pages, and each page must still be mapped, even if it exists.
- **G1 alone** cut those faults to about 17,000, and the collectors' time from 72 to 86 s to about 30. Huge pages, short pointers and cheaper barriers were not timed apart. Part of the saved work is the 429s that it avoids.
- **Steering** is what halves G1's memory, though that compares two sets. Unsteered, the heaps grew throughout the run. The cap shows that 3 GB more could go.
- A young generation of 32 MB loses the whole gain in time. It has four times the pauses, and they are only a third shorter.

## A restart

The options were `--scenario backlog --hold 1s --duration 20s`, in one set. **All seven runs broke the bound, and failed the checker.** We kept only each verdict, and not its reasons.

| | Waited | First installed, s | All, s | Worst, s | 429s, thousands | GB |
| --- | --- | --- | --- | --- | --- | --- |
| today | 194, 76, 20 | 9.4, 7.5, 6.9 | 17.3, 13.6, 15.0 | 17.3, 13.6, 15.0 | 139, 62, 56 | 7.7 to 8.3 |
| **steered** | 275, 77, 2 | 8.1, 6.4, 6.4 | 14.9, 10.5, 9.9 | 14.9, 12.0, 10.3 | 116, 41, 39 | 4.9 to 5.1 |
| ahead | 21 | 9.1 | 15.0 | 15.0 | 74 | 19.0 |

Compilers took 82 to 90 CPU seconds under either collector. No heap cures that.

## Calm

These ran for 20 s at 2,000 a second, and the checker always passed.

| Set | | Waited | p50, ms | p99, ms | p99.9, ms | GB |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | today | 10, 3, 1 | 5.3, 4.2, 3.9 | 15.4, 12.5, 11.5 | 22, 18, 33 | 5.9 to 6.3 |
| 2 | steered, 32 | 9, 2, 1 | 4.6, 4.0, 4.0 | 20.5, 15.8, 20.1 | 36, 23, 52 | 5.5 to 5.9 |
| 3 | today | 0, 2 | 3.7, 4.0 | 11.0, 11.8 | 17, 17 | 6.2 to 6.3 |
| 3 | **steered** | 37, 1, 1 | 5.7, 3.6, 3.6 | 19.6, 12.7, 12.3 | 41, 23, 20 | 4.4 to 4.5 |
| 3 | inputs only | 1, 3 | 3.8, 3.7 | 11.7, 10.8 | 16, 17 | 5.5 to 5.6 |

With 128 MB, the median pause is 6 ms in an input controller and 10 to 13 ms below. Each node pauses every two or three seconds.
So **G1 in the input layer cost no calm time** in these two runs. In all layers it costs about 1 ms of p99 and 5 ms of p99.9, and saves 29% of the memory.

## Small clusters

Eight clusters of 20 switches ran side by side for ten minutes on one such machine, which waited 405 s in all. Each is one run, and passed the checker.
`--small` is the serial collector with the first compiler only. **Shared** is `-XX:ArchiveRelocationMode=0`: the processes share the class archive's pages, but its address is no longer random.
**Lean** adds a young generation of 8 MB, tight free ratios, trimming, threads for two cores and small buffer pools.

| | Changes a second | MB after one; ten minutes | p50 / p99, ms | CPU s |
| --- | --- | --- | --- | --- |
| today | 20 | 2,551; 2,316 | 5.3 / 33 | 803 |
| shared | 20 | 2,306; 1,997 | 5.2 / 29 | 804 |
| `--small` | 20 | 1,235; 1,337 | 6.6 / 27 | 925 |
| `--small`, shared | 20 | 952; 1,057 | 6.6 / 26 | 927 |
| **`--small`, shared, lean** | 20 | **652; 749** | 6.6 / 25 | 893 |
| today | 200 | 3,291; 3,121 | 4.6 / 31 | 1,566 |
| `--small`, shared | 200 | 1,009; 1,615 | 6.3 / 30 | 2,089 |
| `--small`, shared, lean | 200 | 706; 1,374 | 6.2 / 30 | 1,969 |

- Only all three together stay under 1 GB, and only at the lower rate. **Their memory was still rising,** by 11 and 74 MB a minute.
- No option will cure the higher rate. On another machine, after seven minutes of it, an input controller had 54 MB of live objects and a logical one 60, against 25 and 13 at 10 a second.
  The logical one held 86,000 `Routed` records, about one for each change. What the layers keep of the past must follow the cluster's size too.
- One profile for all sizes did not get there. ZGC with a shared archive, and a least aim of 32 MB in place of 320 (`-Dk.least=32 -Xms16m`), held 1.4 GB at 10 a second and 1.8 GB at 200. Those runs were on three overloaded cores.

## What is left

G1 touches every test, and no fault test has run with it. Its prototype also leaves the gauge of the heap's aim unsteered.

1. Repeat steered and inputs only against today on a quiet host, three times, with the checker, and against 0.7.0. That decides the lower layers.
2. Time takeovers under G1. Its pauses reached 79 ms in the quiet overload and over 300 ms on a busy host, which could start an election. ZGC stopped as long on a busy host, but seldom.
3. Try a large state, such as `--scenario giant`. Short pointers limit a heap to about 30 GB.
4. Small clusters need a profile that is chosen at the start, when a controller does not know the cluster's size yet. That choice, and the warning when a cluster outgrows it, are not built.

## Wrong guesses

- That the first touch matters more than the collector. We gave it to a thread of its own, and gained nothing. Most runs found much memory already in use, so it may still matter on a wholly fresh machine.
- That a smaller young generation would protect the calm p99. It made the pauses more frequent, and hardly shorter.
- That half a minute of load shows a small cluster's memory.
