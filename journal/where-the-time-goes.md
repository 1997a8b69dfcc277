# Where the time goes

The main job at the brief's full size, at `45743163`, before any of the speed work of 0.8.0 but the cached flows. Run it again after each big change.

## Method

There are 4,000 simulated switches, 60,000 ports and nine controllers, on one otherwise idle 32-core virtual machine. Controllers have 19 cores, and switches 13. The region has not run with this method.
Each case ran twice, with seeds 31 and 32, in turn with [the floor](floor.md). A cell gives the first run, and then the second. The machine's CPUs waited 10 to 32 s for the host in each run.

```sh
git apply experiments/where-time-goes/stamps.patch
experiments/where-time-goes/run --duration 20s
experiments/where-time-goes/run --duration 20s --rate 20000
experiments/where-time-goes/run --duration 25s --scenario backlog --hold 1s
```

The patch notes the time at each stage, and the script reads each thread's counters from the kernel every 2 s. What the notes cost was not measured.

## The table

| | Calm, 2,000 a second | 20,000 a second | All controllers restart, at 2,000 |
| --- | --- | --- | --- |
| **It took** | p50 3.4; 3.8 ms. p99 13.0; 12.6 ms | p50 0.9; 1.8 s. p99 8.4; 12.8 s. Worst 18; 21 s | First install 6.4; 6.7 s. All 2,900 changes of the outage 11.5; 10.8 s |
| The checker | passed | **failed**, and the bound broke | **failed**, and the bound broke |
| 429s | none | 84,000; 101,000 | 24,000; 43,000 |
| **The limit** | On paper 0.7 and 3.5 ms. The floor: p50 1.0; 1.1, p99 4.8; 5.0 | The floor: p50 11; 11 ms, p99 18; 37 ms | About 1 s, on paper |
| Over the limit | 3.4 times the floor, and 2.6 at p99 | over 300 times at p99 | 11 times |
| **Half, 90% and the last** of a wide change's 800 switches had been sent it | 4.6, 6.5, 8.5; 4.9, 6.9, 8.9 ms | 3.21, 3.47, 3.65; 5.73, 5.97, 6.16 s | see below |
| The same had installed it | 4.8, 6.7, 8.8; 5.1, 7.1, 9.1 ms | 3.22, 3.47, 3.65; 5.74, 5.98, 6.16 s | see below |
| **Controllers' cores:** computing | 33%; 33% | 66%; 68% | 57%; 52% |
| in the kernel, to send and sync | 22%; 22% | 16%; 15% | 7%; 7% |
| neither: idle, or the generator's or the host's | 46%; 46% | 18%; 17% | 36%; 41% |
| Their threads that waited for a core, on average | 2.2; 2.3 | 28; 26 | 18; 13 |
| An input controller was appending to its disk | 69%; 73% of the time | 13%; 12% | 11%; 5% |
| Cores of drivers, applying, collectors and compilers, in the first run | 3.6, 0.9, 0.4, 0.3 | 3.5, 1.7, 3.1, 0.7 | 1.3, 0.6, 1.1, **4.1** |
| Switches' cores in use | 31%; 32% | 39%; 36% | 6%; 6% |
| **The last were last** because | they waited for their turn at a driver | they had been refused, and tried again | their changes were saved last |

The shares cover the measured time, and in the restart the time until 90% of the switches had the whole backlog.

**The limits.** [On paper](floor.md#the-limits-on-paper), the median change is 6.7 messages, one sync and one switch. A wide one is 805 bundles of 42 µs on the switches' free cores. The floor is the least program that does that.
A restart needs a JVM's start, which took 0.9 s here, and 2,900 changes at the floor's 70,000 a second. That leaves out compiling the rules again, so it is too low.

### One change, by stage

Mean ms until it was:

| | last parsed | in an entry | committed | applied | compiled | whole at the chassis | installed | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Calm, typical | 0.31; 0.32 | 0.48; 0.52 | 1.16; 1.32 | 0.23; 0.24 | 0.35; 0.38 | 0.24; 0.27 | 0.67; 0.76 | 3.4; 3.8 |
| The floor's, first run | 0.09 | 0.04 | 0.46 | | 0.07 | 0.18 | 0.19 | 1.0 |
| Calm, slowest 1% | 0.4; 0.5 | 0.8; 1.4 | 1.6; 2.2 | 0.4; 0.6 | 0.6; 0.7 | 1.2; 1.7 | **12.4; 8.4** | 17.4; 15.5 |
| 20,000, typical | 145; 984 | 65; 113 | 52; 58 | 36; 44 | 43; 26 | 443; 335 | 151; 247 | 935; 1,807 |
| 20,000, slowest 1% | **9,574; 14,778** | 177; 220 | 41; 11 | 32; 26 | 28; 7 | 317; 89 | 394; 491 | 10,563; 15,621 |

### The restart, by phase

Seconds from the start until half, 90% and the last were done:

| Phase | First run | Second run |
| --- | --- | --- |
| Logical and chassis controllers listen | 0.9, 1.0, 1.0 | 0.9, 1.1, 1.1 |
| Input controllers have loaded | 2.1, 2.1, 2.1 | 2.0, 2.1, 2.1 |
| Logical controllers have | 3.5, 3.5, 3.5 | 3.7, 3.7, 3.7 |
| Chassis controllers have | 5.2, 5.2, 5.2 | 5.5, 5.5, 5.5 |
| The outage's changes are saved | 6.9, 8.5, 11.4 | 6.6, 9.3, 10.7 |
| Switches have their first bundle | 6.7, 7.2, 10.4 | 6.8, 7.4, 10.7 |
| Switches have the whole backlog | 10.2, 11.4, 11.5 | 10.6, 10.7, 10.8 |

## What it says

- **Calm: the tail is the drivers' sending.** The last tenth of a wide change's switches were sent it after 7.2 ms, and the first half after 3.7. Both then took 0.2 ms, for two rules. So they are no slower, and have no more to do.
  The busiest driver runs a third of the time. A third of the slowest 1% are wide, and the rest probably wait behind those.
- **At 20,000 a second the controllers are busy,** with over 25 threads waiting for a core. Yet an accepted change takes only about 1 s. Over nine tenths of the slowest changes' time passes before the accepted sending is parsed.
  So give each change less work, and let the oldest in first. Collectors take 3 cores, which [another collector](heaps.md) may save.
- **A restart mostly waits.** The layers load one after another, and no machine of a layer is late. The last change is saved 5 s after the chassis layer has loaded, while the apply thread runs a fifth of the time and compilers take 4 cores.
  A switch has its bundle 0.2 to 0.4 ms after it is sent. So load the layers side by side, and [change admission](admission-by-progress.md).

## At `545e38ea`, beside 0.7.0

This is after G1, the new admission, the cheaper receipts and the loading side by side. The table above has not been made again.
The two ran `tern bench --duration 15s` in turn, with seeds 41 to 43, on the same idle machine. Its CPUs waited 10 to 28 s for the host in each run, and the checker always passed.

| Calm | 0.7.0 | Now | Of the medians |
| --- | --- | --- | --- |
| Controllers' cores | 11.6, 11.6, 11.2 | 9.6, 9.6, 8.8 | 0.83 |
| Install p50, ms | 4.8, 4.5, 4.1 | 3.2, 3.4, 2.8 | 0.72 |
| Install p99, ms | 19.3, 14.6, 14.2 | 13.6, 14.3, 10.3 | 0.93 |
| Acknowledgement p99, ms | 10.9, 10.7, 9.8 | 12.4, 13.2, 11.9 | 1.17 |
| From the install until the client hears, p50 ms | 6.1, 5.9, 5.5 | 3.3, 3.5, 3.0 | 0.56 |
| Memory, GB | 6.0, 6.4, 6.4 | 4.9, 4.9, 4.9 | 0.77 |
| Rules, millions | 5.9 | 4.9 | 0.83 |

The median has room now, but [a longer rest between groups](batching.md#a-longer-rest-buys-too-little) buys too little.
In one profile from before this work, the drivers took 3.7 of 10.7 cores, three fifths of it in the kernel, and their Java was flat.

`--scenario backlog --hold 1s --duration 20s --warm-up 5s` passed the checker with no 429, once: the first install came after 4.9 s, and the last after 6.8.
With `--set chassis_resyncs=256` it passed too, but took 5.8 and 8.9 s.

## On a crowded host

The same cases ran three times each at `c5756864`, on a fresh 32-core virtual machine whose CPUs waited 112 to 817 s for the host in each run. They mostly time that host, and show the same order of causes.

| | Three runs |
| --- | --- |
| Calm p99; the floor's | 218, 271, 84 ms; 7, 69, 9 ms |
| 20,000 a second: p99; 429s | 40, 33, 5.8 s; 630,000, 429,000, 71,000. The first two left 32,000 and 11,000 changes unsaved |
| Restart: first install; all | 8.4, 7.9, 9.8 s; 19.0, 17.7, 16.2 s |
