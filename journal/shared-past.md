# Sharing the past among tenants

## Problem

Undoing needs every group since, so one group that is dropped ends the past for all. [One tenant could cause that](bugs/one-tenant-erases-everyones-past.md), by speed or by bytes.
A move of 100,000 labelled ports is about 170 MB to encode and 100 MB on disk, and the apply thread does it several times as fast as it can be deflated.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Slow the tenant down for the writer's time | It mends the speed and not the bytes. It also lets a cache hold up changes |
| Leave unchanged labels out of a former | It mends this trigger, but not one that rewrites labels, and a former no longer stands alone |
| Bridge dropped groups with a leap | All tenants lose the states inside, and a revert cannot trust who deleted what there |
| Stop recording a tenant that is over its share | That tenant loses its newest states, which it needs most |
| Rewrite old files without the largest tenant | It needs an index of all files by tenant, and does nothing for the speed |
| **Keep a tenant's large parts apart, where they can be dropped alone** | A part that was dropped, never written or deleted looks the same to a search |

## The design

- A tenant may put 2 MB of formers into a shared file, which is an eighth. After that the block only names it as *apart*, and its formers go to `ApartParts`. So the shared writer encodes little, and no reader inflates another tenant's large change.
- `ApartParts` has its own thread, and serves the tenant with the least queued first. A search reads queued parts from memory, and waits for nobody.
- Past 500,000 queued formers, the tenant with the most loses its oldest. When the room is used up, the oldest shared file goes, with what is apart of it. But while one tenant has over a quarter of the room, or all that is apart over half, the largest tenant's oldest files go first. The first rule cut all that is apart to an eighth, and a tester showed that it forgot one large deletion within seconds.
- Every search reads the formers of the tenants themselves, so those cannot go apart. A tenant that rewrites its own labels past such a share has those left out that stood for under 2 s. A read then says so in their place, and a revert keeps the present ones and names that. At first this was a 410, which a tester showed to end the operator's list of tenants.
- A tenant's revert also looks through other tenants' ports for its interface ids. If any of those have been dropped since, a port comes back unbound, and is named. At first they were just skipped, and a tester got a guest back that another tenant had had.
- A snapshot waits at most 2 s for queued parts. A crash loses those that are older than the snapshot, at that member and for that tenant.
- A failed write stays queued, and is done again each second. If the shared queue fills meanwhile, the groups after that become one leap.
- A block with parts apart has a new format number, so release 0.8.0 takes it for the end of its past.
