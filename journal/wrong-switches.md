# Knowing when a switch is wrong

All times here were taken on a shared machine of 32 cores with a load average of 50 to 150. They compare options, and promise nothing.

## Problem

Running Tern as an operator would showed three things.

- After `ovs-ofctl del-flows` a switch stayed empty for 10 s with a clean status. At full size an audit round takes 200 s.
- Any rule of priority 0 in table 250 let a stale bundle commit. `check_overlap` walks only the subtables that the classifier has
  published, and a bundle publishes at its end.
- The status listed the switches that chassis controllers complained of. With none left to complain, all looked well.

## The swap

| Option | Verdict |
| --- | --- |
| By overlap, with an empty packet-out that forces publishing | The smallest fix, but it can never drop the barrier |
| By cookie, with marks at the head and tail of the bundle | Ready for one round trip. But an old version put back beside the current one admits a stale writer, and an odd cookie on the version leaves it behind |
| **By cookie, and table 250 must be empty once the expected version is deleted** | Five messages, as before. `FidelityTest` tries 18 foreign rules on both switches |

One round trip will need a head mark in another table, which is three more messages.

## Noticing edits

`experiments/watch-cost.py`, on Open vSwitch 3.1 with 750 rules and bundles of two; the range of three rounds:

| | The switch's CPU, µs | Bytes to controllers |
| --- | --- | --- |
| A bundle, swap by overlap | 158 to 232 | 24 |
| A bundle, swap by cookie | 166 to 242 | 24 |
| **The same, and the driver has a flow monitor** | 184 to 228 | 48 |
| The same, and both replicas have one | 237 to 268 | 264, and the standby wakes for each bundle |
| One poll that counts the rules; it misses a modify | 74 to 123 | 64 |
| One dump | 807 to 1,083 | 72,232 |

Dumping 4,000 switches each second would take four cores on the switches and 290 MB/s. A monitor on a spare table is free, but sees only flushes.
So the driver alone monitors, and each gap in that is followed by a dump. Another replica's bundle is told from an edit by its first two events.

| After a gap | |
| --- | --- |
| Always dump before confirming | A failover would wait for a million rules |
| Never dump | An edit in the 70 ms of a takeover stays for 200 s |
| **Dump first if nobody may have been watching. Otherwise go on, dump soon, and list the switch until then** | After all chassis controllers were killed, 4,000 switches were checked 5.6 s after loading |

That dump later [gave way](takeovers.md) to the routine audit.

`experiments/edit-under-load.py` adds a stray rule to 40 switches:

| | Median repair | Longest neither repaired nor listed |
| --- | --- | --- |
| 160 switches: calm; primary paused; killed | 41, 60, 44 ms | 0.09, 0.27, 0.35 s |
| 4,000 switches, 2,000 changes a second | 138, 62, 1,175 ms | 0.92, 1.19, 1.07 s |

In each full-size trial some edits were listed but still not repaired after 8 s.

## What went wrong

- **Starved twins trade switches all the time**, and each trade cost two dumps of every table. In the full-size run every switch was
  listed at some time, with no fault at all. A replica now keeps its monitor for 10 s after it stops driving. That run was not repeated.
- **A quiet connection proved nothing.** A primary that was cut off from an idle switch noticed after 7 s. It now probes each second.
- **"Either replica's word is enough" let the standby vouch for a flushed switch.** A fresh report of a wrong table is now a veto.
  Only a replica that serves the switch has one, or a replica that was cut off could hold a tenant for ever.

## Datapaths that are gone

A deleted switch whose address now answers with another datapath id holds up no wait. It might still run elsewhere with its old
rules, so only `tern forget` frees the keys. A timer would have been a guess about a leak between tenants.

A restarted replica reports that a dead switch may lack anything. Keeping that on disk would give the chassis layer state.
The log already knows which tenants have left each switch unconfirmed, so the input controllers narrow the claim.
