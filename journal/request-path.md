# The path of a request

## Problem

HTTP took about 41 µs of a change when warm, and 0.3 ms of the median install, where [the floor](../docs/performance.md) takes 0.1 ms.
Admission was also one lock, shared by the HTTP, apply and `installs` threads.

## Where the time goes

A CPU profile of three input controllers at 6,000 changes a second, on 8 cores that were too few. These are shares of the HTTP threads.

| part | share |
| --- | --- |
| the kernel, most of it delivering the answer over loopback | 33% |
| parsing the JSON into operations | 11% |
| printing the answer | 11% |
| Netty's encoder, and the pipeline around it | about 7% |
| admitting and proposing | 4% |
| Netty's decoder | 4% |
| asking the kernel how long the request lay unread | 3% |

No method stands out. In that run the compiler threads took four times as much CPU as the HTTP threads, 20 s after the start.

## What was done

| change | what it removes, by that profile |
| --- | --- |
| A change that may go takes one from an atomic count. The apply thread only times changes, and leaves a message that wakes nobody | the lock, and all reckoning on the apply thread |
| An answer is written as one buffer, without Netty's encoder | about 5% |
| A thread that was on time within 10 ms does not ask the kernel again | about 2.5% at high rates |
| Field names are encoded once, plain names skip the pattern, and ports are shown without a stream | about 3% |

These were not timed one by one, and the whole is within the noise of a shared machine. So the gap to the floor remains.

## What was tried, and left

One run each at 2,000 changes a second, from the 15th to the 25th second, on 8 cores of a busy machine:

| HTTP threads | their CPU for a change | from the first byte until parsed |
| --- | --- | --- |
| four | 318 µs | 153 µs |
| one | 267 µs | 131 µs |

So at the usual rate a request costs several times what it does warm, and a single thread saves only a sixth. My guess is code that is not fully compiled yet, and cold caches.
One thread cannot carry the high rates, and filling threads one after another would leave the busiest connections together on the first.
Lowering the compiler's thresholds for its last tier left the median install as it was, in one pair of runs.

A parser that builds no tree would save at most 5%, and would need a second copy of every field's checks.
