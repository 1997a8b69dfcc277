# One feature level, and new fields beside an old release

## The problem

Ports needed an `iface_id` and a seat, and switches an `ovsdb`, in a cluster that upgrades under load. An input
controller of 0.2.0 stops at a command or field that it does not know. Two inputs that allocate differently send
different bytes for one group. A new leader may have to send its snapshot to an old member. The one limit that
0.2.0 added had a rollout of its own, which could gate nothing else.

## Choices

Only the chosen options were built.

| question | options | choice |
| --- | --- | --- |
| Who raises the level | an operator's command; the leader, once the inputs are new; the leader, once every node in its cluster file is new | The last. With only the inputs new, 0.2.0's lower layers would go on giving a newly bound port's traffic to its `ofport`, and the new tier would then cut that VM off |
| New fields in records | a second record type; tagged additions at the end | Additions. 0.2.0 ignores bytes after a record, and a resource without them has its old bytes. One codec serves both levels |
| The image below the level | always format 3; format 2 until the level rises | Format 2, so an old member can load it. A test writes 0.2.0's stored image back byte for byte |
| Ids for existing ports | derive them on loading; assign them in the group that raises the level | Assign. A derived id would need the cluster id, and after a restore under 0.2.0 two members' snapshots can carry different ones |
| A new cluster's level | the same probes; a mark in the first entry | The mark. With probes, the first ports of a new cluster could be bound by number |

The level rises at the start of its log entry, so each group has one level. `GET /v1/groups` shows it and the
cluster id, which is all that the checker's replay needs.

## What it cost

`ConfigBenchmark`'s churn at 60,000 ports, by the thread's CPU time, on a shared and overloaded machine. Two runs of
three rounds each, alternating:

| | changes a second |
| --- | --- |
| level 2: no ids or seats | 94,000 to 115,000 |
| level 3 | 67,000 to 100,000 |

That is about 2 µs more for a change. Raising the level rewrote the 60,000 ports in 0.41 and 0.48 s. An answer
that is kept for a retry grew by 37 bytes with the id as text, and by 17 once UUIDs were packed.

## How it was checked

- `tools/upgrade-test` from 0.2.0 at scale 0.02: the level rose under load, and the checker passed.
- By hand: a member of 0.2.0 with a wiped disk caught up from a new leader, and listed the same ports. Meanwhile a
  request with `ovsdb` got a 409.

## What is left

A cluster must be founded, or restored, by inputs of one release. An input of 0.2.0 does not read the mark.
