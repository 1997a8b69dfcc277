# A follower on every hypervisor

## The problem

Each hypervisor's compute agent follows its own ports. With 4,000 of them on the whole feed, events came 17 s late. `switch=` cut what they are sent, but not what they cost.
The aim is 15,000 followers at 2,000 changes a second, with events under 250 ms late at p99, and install p99 up by under a fifth.

`tern bench --followers 15000` plays them. On 4,000 switches that is about 9,000 answers a second. Each follower keeps a copy of its ports, which must be right in the end.

## What cost, and what was done

| Cost | It grew with | Now |
| --- | --- | --- |
| reading the history from the cursor on | followers times changes. When a controller dies, 5,000 come with cursors that are seconds old | an index of the last 90 s names the groups and port events of each switch and tenant |
| decoding a large change | followers times its size | its ports' switches are saved in order, for a binary search, and its names are decoded once for all |
| going through all sleepers each 20 ms | followers. Once the rest was done, it was 276 of the workers' 537 samples | sleepers are kept by topic, each with a timer |
| a read barrier and a visit to the apply thread for each poll | polls | one barrier each 10 ms serves all. Switches are found in a map that needs no lock |
| a hint for each port that is gone | its tenant's size | none is made |
| operators' work queued behind the polls | followers | followers have a lane of their own |

Only the third was found by a profile. The others were found by reading, and were not timed one by one.

The index is built when somebody asks, by whoever asks. Building it on the apply thread would be simpler, but would cost every change in a cluster with no followers.
A cursor that is older than the index reads everything, as before.

A stream in place of long polls would save a request for each event. It was not built: the cursor in each answer is what lets a follower go on at any controller.

## Figures

On a quiet machine of 32 cores, with 4,000 simulated switches and 2,000 changes a second. Each row is one run of 15 s, after 25 s of warm-up.

| Run | Install p50; p99 | Events late: p50; p99; worst | Input controllers |
| --- | --- | --- | --- |
| no followers | 3.6; 11.5 ms | | 3.1 cores, 2.4 GB |
| no followers | 3.4; 9.7 ms | | 2.9 cores, 2.4 GB |
| 15,000 | 4.3; 14.6 ms | 24; 45; 104 ms | 6.8 cores, 6.9 GB |
| 15,000, and the leader is killed | 5.6; 75 ms | 28; 209; 590 ms | 8.1 cores, 6.0 GB |

The kill failed 5,001 polls, and no follower had to list again. Every copy was right in both runs.

Events meet their aim. Install p99 misses it: it rose by 27% over one run without followers, and by 51% over the other. The followers ran on the same machine,
and what part of the rise is theirs is not known.
