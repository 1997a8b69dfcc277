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

On a busy shared machine, before sleepers were kept by topic, 15,000 followers got their events 67 ms late at the median and 340 ms at p99.
