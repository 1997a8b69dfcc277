# One round trip for a bundle

## Problem

A bundle took two trips: the rules and a barrier, and then the commit. That doubled the packets and wake-ups of the largest user of CPU,
and the time of a wide change. [A prototype](ruled-out.md) that dropped the barrier saved 1.4 of 9.9 cores. It was unsafe, because Open vSwitch

- leaves a message that it rejects out of the bundle, and commits the rest;
- throws away a bundle that has been idle for 10 s, opens a new one at the next add, and commits that. A switch that is paused between two
  batches of 50 messages can do this to bytes that it already has.

It reports both, but a commit that is already on its way cannot be called back.

## Options

| Against a rejection | |
| --- | --- |
| One trip only for deletions | 31% of bundles, and 0.2 cores |
| Let the switch check: a placeholder before each rule, and an assertion after | Misses a rejected match, since the placeholder goes with it |
| A rule's first switch takes the barrier, and like switches then take the same bytes | A driver has one or two switches of a narrow change, and sends a wide one before the first answer is back. So nearly all would wait or take two trips. And OpenFlow cannot say which switches are alike: the description is a setting |
| **Each connection proves each shape once** | Compares a switch only with itself. Rests on which values Open vSwitch never looks at |

| Against expiry | |
| --- | --- |
| The new version as the mark, at the head and again at the tail | Five messages. It cannot also demand an empty table 250, so an old version that was put back admits a stale writer |
| **The swap as it was, inside a seal in table 251** | Nine messages. Everything that was known of the swap still holds |

These were weighed, and only the chosen ones were built.

## The argument

It was made on Open vSwitch's main branch at `d6a632a9b`, and tested on 3.1.0. A bundle goes without a barrier only if

1. it advances between two versions of one release, and [waits for no seat](real-switches.md#a-new-seat);
2. this connection has answered a barrier, with no error, after a sealed bundle; and
3. it has done so for the shape of every rule in this bundle. An addition also proves a deletion, which carries the same match.

**No message is rejected.** `handle_bundle_add` can fail in these places:

| Where | Depends on | Why not here |
| --- | --- | --- |
| `reject_secondary_controller` | the role | Tern asks for none, and only a primary is ever demoted |
| `ofputil_decode_bundle_add`, `ofp_bundle_add_message` | the wrapper, the flags, a closed bundle | They never vary, and Tern closes none |
| `ofputil_decode_flow_mod`, `add_flow_init` | the bytes, the build, the number of ports and tables | The shape. The numbers are constants, and a new build means a new connection |
| the same | the table of Geneve options | Tern's encoder has no such field |
| `rule_check` | the datapath's features, which `dpif/set-dp-features` changes at any time | They concern only the tracker's fields, `ct`, a resubmit by the original tuple, and IPv6 neighbour fields. Such a rule has no shape |
| `ofproto_rule_create` | a bridge that is being destroyed | Its connections go with it |

A shape (`Shapes`) is the rule's bytes with these blanked, and all else as it is:

- the cookie and the priority, which are copied and never checked;
- value and mask of registers, metadata, tunnel fields, and Ethernet, IP and ARP addresses. `mf_is_value_valid` is always true for them,
  they take any mask, and `mf_are_prereqs_ok` reads none. A value with bits outside its mask is rejected, so it is not blanked.
  A mask also decides whether a field is named twice, which `Match` never does;
- port numbers below `0xff00`.

Only base rules use the tracker, and they travel in fills, which keep the barrier. A full table is found at the commit, which then undoes everything.

**No part commits alone.** With nothing rejected, what reaches the commit is a suffix of what was sent:

```
add            <mark>                         # table 251
               ...the swap and the rules...
add            <mark>, cookie all ones        # keeps that cookie only if the mark was not there
delete_strict  <mark>, if its cookie is even
assert absent  table=251, cookie all ones
```

A suffix that lacks the first message and has the last three fails. A shorter one changes nothing. Its commit is answered, but the
expiry's error always comes first, and after any error the controller reads the version. No table keeps the mark, unless someone forges it.

**If the argument is wrong** for some switch, its error still comes before the commit's reply. The controller then confirms nothing,
reports the table as wrong, repairs it, and forgets that connection's shapes.

Older releases are fenced by the same version rule. A fill, a resync and a takeover have no seal, so that an older replica's monitor
still knows them for a replica's work.

## Checks

- `OneTripSwitchTest` changes each byte of seeded rules in turn, valid and spoiled ones, and sends all that keep their shape to Open vSwitch.
  It accepted 73,687 and rejected 6,815, always all of a shape or none. With every feature turned off it rejects no rule that has a shape. No suffix changes any of seven tables.
- `TearingTest`, written apart from this design, stops bundles on their way to a real switch. It tore no table.
- The mutants `barrier-before-commit` (any shape counts as proved) and `seal` tear a table in 6 and 3 of 200 simulations.
- Both stand-ins for a switch could begin to reject any add at any moment, which Open vSwitch cannot. Now the model rejects an add only if its
  connection has taken none of that kind, and otherwise refuses the commit. `tern-switch` refuses the commit.

## Results

Under the usual load, 9 of 55,875 bundles took a barrier, and on 200 real switches none of 65,000. A fill proves nearly every shape.
A replica that takes over has proved none, so its first bundles to each switch take two trips.

Designs took turns of 410 ms within one run (`experiments/one-trip/`), and the checker passed. At a quarter of the size, on 8 cores of a busy machine:

| | p50 / p99, ms | A wide change's median, ms | Driver, µs a bundle |
| --- | --- | --- | --- |
| two trips | 3.5 / 18.1 | 9.1 | 69 |
| **one trip** | 3.0 / 13.9 | 6.2 | 51 |
| with no seal, which is unsafe | 2.8 / 13.1 | 5.8 | 50 |
| a window 4 times as large | 2.9 / 12.8 | 6.6 | 52 |
| 32 times | 2.8 / 14.9 | 5.8 | 51 |

At full size, one run each. The host took much of the machine's time, so only the ratios count:

| | 2,000 a second: p50 / p99, ms | Driver, µs | 8,000 a second: p50 / p99, ms | Driver, µs |
| --- | --- | --- | --- | --- |
| two trips | 25 / 92 | 96 | 76 / 331 | 83 |
| **one trip** | 15 / 57 | 60 | 48 / 164 | 51 |
| with no seal | 13 / 48 | 59 | | |
| a window 4 times as large | 15 / 49 | 54 | 58 / 152 | 47 |
| gathering outcomes 4 times as long | 13 / 49 | 59 | | |
| leaving `TCP_QUICKACK` alone | 15 / 46 | 59 | | |

A bundle of two rules cost Open vSwitch 209 to 249 µs of CPU, against 240 to 286 with two trips (`real-cost.py`, four rounds each).

**The driver's own cost was not cut further.** Its profile is flat. A quarter is `send`, a sixth is sleeping and waking, and no Java method
has over 2%. The window stays too: a larger one saves a driver up to a tenth, but showed no clear gain in time, and tripled the median in a run whose switches were overloaded.

## A lost packet

A bundle and its answer are one packet each. When either is lost, nothing follows it, and TCP waits 200 ms.

| Option | |
| --- | --- |
| A lower least timeout on the socket | Needs Linux 6.15, and does nothing for the switch's answer |
| A second packet with every bundle | Gives back what one trip saved |
| **An echo request when an answer is late** | It exposes a lost bundle, and its reply a lost answer |

Late is 4 ms plus three times that switch's usual time, doubling after each echo, so load cannot feed on it. In calm 0.2% of bundles got one.
With 0.1% of packets lost, 400 switches had a p99 of 13.8 ms and a p99.9 of 20.6. On 25 machines p99 was 60 ms with that loss and 65 without.

## What went wrong

The simulated switch had a shortcut only for table 250, so the seal's assertion walked all its rules. At full size that took the switches to
10 cores and the median to 27 ms. Every test passed, and a small run on a busy machine looked merely noisy. The turn with no seal showed it.
Open vSwitch finds an exact cookie in an index, and the stand-in's shortcut now covers table 251.
