# Full and slow disks

## Problem

An input controller exited when its disk was full, and could not start until space was freed, since a start copies the last segment. With all three full, reads and installs stopped too.
Nothing warned of it. The status also said that any controller could be lost while one member's syncs took 300 ms, and showed nothing of receipts that could not be saved.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Refuse changes below some free space | Whatever fills a disk can do so between two looks, and then the log's own entries still fail |
| Only wait for room at each write | Safe, and it resumes. But an election needs a vote file, and `installed` needs an entry, so reads and installs stop |
| Use old segments again, and write every small file in place | Nothing is ever allocated. It rewrites all of the storage, and a snapshot still grows |
| **Hold a reserve, give it out as writes fail, and then wait** | One file, and one wrapper around the writes that allocate |

## The design

- `reserve` holds three segments, two snapshots and 2 MB. It is allocated, and never written.
- A write that finds no room frees 512 KB of it and tries again. With none left it waits, which the cluster already treats as a hung disk. A sync is never tried again, since [its second try would lie](failed-sync.md).
- Each second, free space goes back into the reserve. The disk counts as **full** when less than half a reserve is free beside it, and until a whole one is.
- Members tell each other with each pong. Changes are refused only if the members with room are no majority. So one full disk stops nothing: its member deletes as much as it writes.
- The audit trail took at most a quarter of the free space already, but looked only every ten minutes. It now looks each second, so little of it is left by the time that changes are refused.
- A disk is **slow** when three appends in a row took over 250 ms. One slow append is common on a shared disk. The forecast of losses counts on neither a slow nor a full member.

## What passes

The first gate read an operation's form, and [was wrong both ways](bugs/full-disks-refuse-revocations.md).

| Option | Verdict |
| --- | --- |
| More forms | A `put` cannot be judged without the state |
| Judge in the log, as for kept answers | It is exact, but each refused change has used the reserve by then, and it needs a level |
| **Try it first on a copy of the state** | It costs a dry run for each change, and only while the disks are full. Two changes that race can make one of them give something back |

A change that would be refused anyway gets that refusal, which the log keeps for its key. A retry gets its first answer.
A narrower rule may replace a wider one, but the count may not grow, or one rule could become a thousand in each group.
**A wrong guess** was that only repeats need an allowance, since revocations end when a tenant has nothing left. But a rule can be narrowed 65,535 times, and each answer is kept. So all counts, and repeats may take only half, which leaves the tenant room for true revocations.
Many tenants together, or an operator, can still use the reserve up.

## Limits

- Space that is freed can go to whoever is filling the disk, and on ext4 [to the share that is kept for root](bugs/reserve-goes-to-root-on-ext4.md). File systems that compress or copy on write may hold nothing for the reserve. The member then waits.
- The copy of a leader's snapshot does not draw on the reserve as it is written. So a full member that needs one waits for room, or [tries again](bugs/full-disk-stops-a-copying-member.md).
- A file system that reports a lack of room only at the sync, as NFS does, still stops the controller.
- A folder's first start with this release needs room, since it has no reserve yet.

## Tests

`FullDiskTest` gives each controller a disk of 64 MB. It replaces `InputFaultsTest.aFullDiskStopsThatControllerOnly`, which demanded the exit.

`aMemberWithNoReserveLeftWaitsForRoom` failed once, and was then changed to write only while its member is level. A second reader checked that.

- **The first form asked for too much.** A member that falls far behind waits for a snapshot, and so never hangs in an append. That form passed 5 runs of 5 for the reader, but it is a race and no bug, so it was not put back.
- **The second form was less strict.** Once the member hung, nothing more was written. It now writes 50 more changes then.
- **`soDoesOneThatNeedsASnapshot` covers the rest,** though it does not check that a snapshot was needed. It failed for the reader, on [a real bug](bugs/full-disk-stops-a-copying-member.md).

Three stories were also played once each on nine controllers in three zones, on four cores, with clients that wait for `installed`. No acknowledged change was lost, and no controller exited.

| Story | Seen |
| --- | --- |
| The leader's syncs take 50, 300 and 1,500 ms | The slowest change took 98 ms, since the followers are a majority. At 300 ms the status named the disk, and said that neither other member could be lost |
| It takes 300 ms, and a follower is paused | Changes took 3.5 s, and 6.9 s at worst with tries at the paused one |
| The leader's disk of 24 MB is full | The slowest took 132 ms |
| All three are full, and then freed | Changes got 503s, reads and a backup worked, and all resumed with no restart |
| All certificates expire, and are renewed | Clients that check were refused. The cluster went on installing. After the renewal, restarting all nine in turn delayed no change by more than 448 ms |

`tern certs --renew` still advised restarts, which the manual forbids. It no longer does.
