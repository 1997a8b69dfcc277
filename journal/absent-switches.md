# Allocating while switches stay away

## The problem

[Confirmations may refuse a change, but never alter a choice](number-reuse.md). A refusal moves no cursor, so the same number is met again at every retry.
A switch that stayed away thus turned a short wait into a lasting 503, in four ways:

| Number | What met it |
| --- | --- |
| `ofport` | a port that took its number along to a dead switch, 200,000 changes after another tenant had left that number there |
| seat | the ring, at the seat of a long-lived port that had been moved off the dead switch |
| key | the ring, at one deleted long-lived network. That stopped all new networks and routers. Found by reading |
| outside address | any allocation, if a mere hypervisor had [died under 0.4.0](bugs/dead-hypervisor-stops-outside-addresses.md) |

Each such refusal also logged a `Settle` and the change a second time.

## What was chosen

**An `ofport` is guarded only if rules went by it.** Since 0.3.0 they go by seats. The first idea was to test `by_number` at the release. That misses a port that was labelled while its switch was away,
whose old rules are still there. Such a port keeps the number as its zone, so the test is `zone == ofport`. Releases from before level 7 stay guarded, since nothing tells them apart.

**A seat or key that is released less than half a ring ahead is passed over once** (`FreedAhead`). That depends on the accepted changes alone, and its memory is bounded by what was live half a round ago.

| Not built | Why |
| --- | --- |
| skip what is unsettled, and write the choice into the operation | keys and seats are not fields, so every reader of the groups would have to learn them |
| a longer rest | it is counted in the cluster's changes, and days are billions of them |
| hold a key only for the switches of its tenant | with a zone away, that is nearly every tenant |

What is left: the 16,000th port on one absent switch, or the 8 millionth network or router of an outage, can get the 503. At 100 networks a second that is 23 hours.

**A refusal knows its switch,** and is tried again only if that switch is no longer known to lag.

**After a new history, suspicion goes by datapath and range** (`HeldRanges`). Holding every network for every unconfirmed switch would need no help from the operator, but one dead hypervisor would stop all allocations.
The log cannot tell that from a gateway which only the lost history had. So a suspect holds a range from the moment a network lists it.
A gateway that nobody lists again is left to its agent, which [yields to a restored cluster's claim](bugs/cut-off-gateway-serves-moved-addresses.md). It opens again 10 s after the last such claim:
in a rebuild from an export, an old gateway with the higher groups could otherwise shut the new one for good.
A switch that is registered after a restore is a suspect until its first confirmation, however much later. Counting it within the change that registers it would refuse that change for ever, so that is done only while the history itself is unconfirmed.

## Figures

`experiments/absence/run CHECKOUT 3 3000000` drives the state machine alone: 600 switches, of which 200 and one of three gateways confirm nothing, and which get their share of the ports.

| | Refused of 3 million | Heap after 1.5, 2, 2.5 and 3 million |
| --- | --- | --- |
| 0.5.0 | 203,716, and 17% of the last 500,000 | 36, 45, 55, 64 MB |
| level 7 | 0 | 22, 24, 26, 28 MB |

The heap grows by four bytes for each seat that is used on an absent switch, up to 128 KB for each.

CPU time for one change, in three runs of 1.5 million side by side on a busy machine:

| | All switches keep up | A third are away |
| --- | --- | --- |
| 0.5.0 | 23.8, 23.4, 21.8 µs | 26.6, 25.8, 24.0 µs |
| level 7 | 22.5, 23.1, 19.7 µs | 24.6, 24.1, 22.0 µs |

## How long a switch can stay away

A switch has 32,232 seats, and there are 16 million keys for networks and routers. Both are given out in a ring, and come round no sooner than after half of it.
An `ofport` waits only if its port was `by_number`. After a restore or a recovery every switch must confirm, since any may have become a gateway.
With data from 0.4.0, any free outside address waits until each switch that lost an address or a migration under that release has confirmed it, or is forgotten.
