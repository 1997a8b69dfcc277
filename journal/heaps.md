# Heaps for large and small clusters

## Problem

A cold cluster at 20,000 changes a second falls behind and breaks the bound. We suspected the first touch of memory, which is slow on a fresh virtual machine.
A cluster of 20 switches has the opposite fault: it holds over 2 GB, for 136 MB of live objects.

**All layers now run a steered G1,** and two more files of options follow the cores and the number of switches. Touching ahead lost.
The first trials come first, and then [what was built](#what-was-built). In those, "today" is ZGC.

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

## What was built

G1 has no soft limit, so `HeapTarget` begins each concurrent cycle, and sets the free ratios by which that cycle resizes the heap.
`HeapPlan` wants one and a half times the live objects, and a young generation for 3 s of garbage, of at most 192 MB. So one design gives heaps from 25 MB up.

G1 in the input layer alone would have spared the calm p99 about 1 ms. It needed two ways of steering, and saved a third as much memory.

### Shorter pauses

A calm chassis controller's pause took 18 ms of CPU to scan 31,000 dirty cards, and 10 to copy 5 MB. The cards are probably its switches' objects, which explains why a small young generation did not help.
These are single cold runs at a quarter of the size and 4,000 a second, on eight cores of a busy machine, with 128 MB and four threads.

| Survives so many pauses before it is old | Goal, ms | Input layer: pauses; median, ms | All layers: stopped, s | Elections after the first |
| --- | --- | --- | --- | --- |
| 3 | 200 | 43; 47 | 6.3 | 1 |
| 1 | 200 | 37; 52 | 4.6 | 0 |
| **0** | 200 | 43; 48 | 5.4 | 0 |
| 0 | 30 | 81; 53 | 10.0 | 0 |

- **Tenuring at once** halved the time of copying, against 3. It cannot be told from 1 here.
- **A tight goal** only doubled the pauses. The goal is 50 ms, and the young generation never falls under 12% of the heap.
- A pause there was mostly a wait for a core. So the threads that run it now go first, where `LimitNICE` allows. That was not timed alone.
- The first run at full size had **no short pointers**: `MaxRAMPercentage` turns them off unless they are asked for, even with a limit of 30 GB. The host was busy too (waited 80 to 350 s), so its times say nothing.
  With 256 MB and ten or more threads, calm memory was 5.4 to 5.6 GB, and with 128 MB and six 4.6, against 0.7.0's 5.9. All six calm and `kill` runs passed the checker.

### At full size, against 0.7.0

These are single runs in this order on one fresh machine, so later ones found more memory in use. **One** is the compiler options of `few-cores.options`.
**AOT** is `experiments/heaps/aot`: JDK 25's cache, trained on 8 s of 1,500 changes a second.

| `--scenario backlog --hold 1s --duration 15s --warm-up 5s` | Waited | First installed; all, s | 429s, thousands | Compilers' CPU s | GB | Checker |
| --- | --- | --- | --- | --- | --- | --- |
| 0.7.0 | 27 | 8.3; 15.6 | 89 | 86 | 8.0 | failed |
| **G1** | 8 | 7.0; 11.4 | 48 | 79 | 5.4 | failed |
| G1, AOT | 3 | 7.2; 11.9 | 45 | 80 | 5.4 | failed |
| G1, AOT, one | 1 | 5.3; 8.1 | 10 | 44 | 5.2 | passed |

| `--rate 20000 --duration 20s --warm-up 0s`, not checked | Waited | 429s, thousands | Late p99; worst, s | Longest pause, ms | Takeovers | Most GB |
| --- | --- | --- | --- | --- | --- | --- |
| 0.7.0 | under 3 | 57 | 9.1; 19.4 | 90 | 6 | 10.3 |
| **G1** | under 3 | 46 | 0.41; 7.0 | 56 | 2 | 7.7 |
| G1, AOT | 1 | 8 | 0.34; 4.9 | 58 | 1 | 7.6 |

No run of the second table had an election after the first. A takeover's cause was not traced.

### Cold code

- **The AOT cache alone** gained nothing in a restart: the compilers work as long, only sooner. It adds 20 s to each build, so the class archive stays.
- **One** at a quarter of the size, on eight cores, gave 9.2; 11.5 s against 13.1; 14.4, and 27 CPU s of compiling against 43. Both runs broke the bound on that busy machine.
  A cold 4,000 a second there had a worst time of 3.3 and 1.2 s with it, and 2.7 and 4.4 without. It is the default where a controller has under two cores.
- **One at full size** shortens a restart, but slows a cold cluster at a high rate, as the next table shows. So it is not the default there.

### Once more, on a busy host

These are single runs of 15 s at `fed6e3ac`, which also has the new admission and loading. **The machine waited 70 to 240 s a run,** so the times say little.

| | 0.7.0 | G1 | G1, one |
| --- | --- | --- | --- |
| Calm: p50 / p99, ms | 8.7 / 33 | 12.2 / 65 | 8.1 / 40 |
| Calm: GB; takeovers | 5.6; 13 | 4.9; 0 | 4.9; 0 |
| `kill`: slowest change, ms; takeovers | 433; 7 | 221; 12 | |
| Backlog: first installed; all, s. Both failed the checker | | 6.6; 10.5 | 5.7; 8.9 |
| Cold 20,000 a second, not checked: worst, s; the input layer's work, CPU s | | 14.6; 96 | 21.9; 156 |

G1's longest calm pause was 34 ms, so pauses do not explain that p99. No run had an election that its fault did not call for.

### Small clusters

Each is one run of 20 switches at 20 changes a second, on a busy machine. Runs side by side shared the archive's pages, which hides about 20 MB.

| | MB after ten minutes |
| --- | --- |
| 0.7.0's options, from above | 2,316 |
| Steered G1 with wide pointers, and a shared archive | 1,588 |
| Short pointers, no huge pages, threads for two cores and small buffer pools | 1,105, after four |
| and the first compiler only | 904 |
| and one arena for `malloc`, with at most 16 MB young | 909 |
| **`few-switches.options`**: the fourth row, with an eighth of the histories, and alone | **914**, flat from the second minute |

So the heap adapts, but the rest does not: the second compiler and huge pages cannot be turned on while a JVM runs. `tern up` knows its switches, and chooses. A deployed controller does not.
Of a logical controller's 83 MB, 27 are heap, 23 the written pages of the class archives, and 6 compiled code. The serial collector took less, but its whole collections could outlast an election timeout.

## What is left

1. One in the lower layers only, which do not limit the rate. And the AOT cache for a cold high rate, where it led in one run.
2. The calm p99 and `--scenario kill` of the final options against 0.7.0, on a quiet host. The first trials suggest 1 ms more of p99.
3. The giant at full size. It passed with 10,000 ports, where no pause was over 43 ms.
4. Half a gigabyte for a small cluster needs fewer processes.

## Wrong guesses

- That the first touch matters more than the collector. We gave it to a thread of its own, and gained nothing. Most runs found much memory already in use, so it may still matter on a wholly fresh machine.
- That a smaller young generation would protect the calm p99. It made the pauses more frequent, and hardly shorter.
- That half a minute of load shows a small cluster's memory.
- That a lower goal for pauses makes them shorter.
- That profiles in the AOT cache would spare the compilers work.
