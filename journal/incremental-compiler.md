# The incremental compiler

## Problem

Both replicas of a shard must send the same bytes whatever their history, work must follow the change
and not the tenant, and a snapshot for a cold chassis replica must not stall live groups. One slow group
delays every tenant, since chassis shards wait for all logical shards.

## Options

| State that a replica keeps | |
| --- | --- |
| Every compiled rule, with reference counts | Removal and snapshots need no rebuilding. But a starting replica must compile everything before it serves, and a snapshot must copy or version the rules. Not built. |
| Resources, and counts of ports by switch and by group | Old rules are built again from the old resource. Loading is only indexing, and a snapshot copies references to immutable resources. |

The second. It works because the [pipeline](remote-groups.md) has no joins: a port's rules depend on
the port and its subnet's network, and a group's on the group alone.

## Measurements

One thread's CPU time, medians, calling the compiler directly with synthetic records on a busy machine
(a throwaway harness; ports in two groups of two rules).

| | 20 ports on 15 switches | 5,000 ports on 1,000 |
| --- | --- | --- |
| Add a port | 7 µs | 6 µs |
| Edit a group that every switch enforces | 10 µs | 0.3 ms |

For a shard of 20,000 ports in 1,000 tenants, capturing a snapshot took 0.9 ms, and building the records of
one of three chassis shards 68 ms, which the sender spreads over many turns.

## What went wrong

The first version always built a tenant's difference, then built the catch-up rules again for each
chassis shard that the span had just reached. With three shards that looked harmless.

| A 5,000-port tenant | First version | Now |
| --- | --- | --- |
| Create, 3 chassis shards | 108 ms | 32 ms |
| Create, 100 chassis shards | 982 ms | 53 ms |
| Delete | 30 ms | 2 ms |

Now the difference is built only if some shard keeps the tenant, and catch-up records are built once
and shared among the shards.

A security rule is one record for each switch that enforces it, where a span-wide rule is one for each
shard. The first size limit counted both alike, and would have accepted a group of 50 million records.
