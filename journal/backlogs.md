# Working off a backlog

## Problem

After an outage all clients return at once, to controllers that have just started. [The audit failed for that](bugs/changes-miss-the-bound-after-outages.md), and at 20,000 changes a second the cluster never caught up.

All figures are single runs with 4,000 simulated switches on 32 virtual cores, of which the controllers have 19. `experiments/backlog/timeline.py` gives the cores by kind of thread.

| Name | Options of `tern bench` |
| --- | --- |
| backlog | `--scenario backlog --hold 6s --peak 20000`: the 120,000 changes and 60 subnet moves of a minute's outage |
| rate | `--rate 20000 --duration 15s` |
| flood | `--scenario flood --hold 15s --peak 40000` |

## The cause: a refusal brings the next request

A backlog is a closed loop. Its clients have more changes than connections, so each refusal frees a connection for another request. Four rules of admission refused early in order to save time, and each made more work:

- the queue was cut to a length, at once, from the heaviest payer's end;
- that length fell to 250 ms once the overload had lasted;
- a flooding tenant's line had a cut of its own;
- a controller that was refusing, and read 30 ms late, refused all operators' changes unparsed.

The last one held itself up. The refusals kept the HTTP threads late, so changes were refused while the layers below had room. HTTP took 5 to 6 cores, and the generator 6 to 8 more.

Now a change is refused only by its age. Light payers are served first, so those that grow old are the heavy ones', and nothing need pick them. Only the oldest changes are looked at.
A long queue only declares the overload. The 30 ms rule is gone. `RefusalPace` lets 2,000 refusals a second leave for each HTTP thread, and holds the rest until they are 0.7 s old at most.

| | before | after |
| --- | --- | --- |
| seconds that the virtual cores waited for their host, in a run | 330 to 880 | 3 to 11 |
| backlog: first; all installed, s | 19.8; 37.4, and 30.6; never (30,414 given up) | 15.3; 27.7 |
| backlog: 429s | 1,450,000 and 1,970,000 | 293,000 |
| rate: given up, of 301,000 | 32,600, 38,100 and 87,700 | 0 |
| rate: 429s | 1,090,000 to 1,960,000 | 31,900 |
| rate: cores for HTTP | 3 to 6 | 1.7 to 2.4 |

**The first row makes the times incomparable:** the earlier host was crowded. The two changes were not timed apart. Before them, on a calmer host, the flood saved 14,500 a second of 58,300 sent, and was calm 3 s later.

A revocation that shows in its request (`enabled: false`, `remove_rules`) goes to the head of its payer's line. One a second also passes all other payers. More would let a flood of them shut others out.
Deletions do not count, since they are a third of ordinary traffic.

## Where a cold cluster's time goes

In the backlog's 28 s the controllers used about 470 core-seconds:

| second compiler | first | HTTP | drivers | collectors | the rest |
| --- | --- | --- | --- | --- | --- |
| 128 | 28 | 63 | 61 | 47 | about 145 |

The input controllers were ready after 5.6 to 8.6 s, the logical after 7.4, and the chassis after 13 to 14. Then nothing was saved for 5 s, while the chassis layer read its tables and caught up.

**The roofline.** Warm, the cluster saves 26,000 a second on 16 cores, so 120,000 changes need 4.6 s and 75 core-seconds. Compiling needs 156, which is 8 s of all 19 cores. Starting and loading take 5 s or more, one layer after another.
So 10 s seems out of reach while nine JVMs on one machine each compile their code again. On separate machines each has its own cores for that.

| Tried on the backlog | first; all, s | |
| --- | --- | --- |
| the defaults | 15.3; 27.7 | |
| only the first compiler | 9.7; 22.4 | inputs ready after 3.3 s, but it never passes 15,000 a second |
| one thread for each compiler | 13.6; 27.8 | slow code runs for longer |
| the parallel collector, with huge pages | 12.3; 21.0 | it [pauses](cold-start.md#the-collector-and-the-aot-cache) |

JDK 25's AOT cache [holds no profiles under ZGC](cold-start.md#the-collector-and-the-aot-cache), so it was not tried again.

## More heap in a rush

With heaps of 3 GB, touched at the start, the rate had no 429 after its warm-up, and the checker passed. It had caught up 5 s later, and its p99 was then 170 to 320 ms. That took 32 GB.
`experiments/backlog/rush.patch` instead raises the heap's aim by up to 2 GB while a node allocates fast, and refuses a flood unparsed during a start. Its base also has the chassis layer's writing first.

| | `27611537` | with the patch |
| --- | --- | --- |
| backlog: first; all installed, s | 13.3; 22.2 | 12.4; 20.9 |
| backlog: GB | 10.8 | 19.1 |
| rate: 429s; worst, s | 51,400; 26.4 | 17,100; 16.6 |
| rate: GB | 15.0 | 24.7 |
| `flood --peak 52000 --hold 12s`: sent; saved a second | | 32,200; 22,300, and calm after 4 s |

It was left out then, and [a smaller one came later](rate.md). An earlier run without it had a worst of 17.3 s, so single runs do not show a gain, and the memory is certain. The rate's backlog forms in the first 6 s, while the second compiler takes up to 9 cores.

## Not built

- **Answering a retry before the log.** The kept answers are behind the apply thread's lock, and a revoked token needs a barrier. In the backlog, 7% of the 200s went to copies.
- **Holding a refusal for seconds.** It would end nearly all 429s, but the API promises one within a second.
- **A returning controller that waits until it is as quick as its twin.**

## Wrong guesses

- That walking the queues was dear. All of admission took a fifth of one thread's work, and refusing was a large part of that.
- That cheaper refusals would help. A request cost the HTTP threads only 36 µs already, when most were refused.
