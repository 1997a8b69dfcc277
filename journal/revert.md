# Reading the past, and putting a tenant back

## Problem

A tenant's deletion was installed in 105 ms, and the only way back was a restore, which loses every later change of every tenant.
The audit trail has each change's operations, but not what Tern allocated for them, nor what a cascade took along.

## Keeping the past

Only the last was built. The others were rejected on paper.

| Option | Verdict |
| --- | --- |
| In the replicated state | Every member answers alike, with no gaps. But it is on the apply thread, in the heap and in each snapshot |
| Replay the audit trail on a kept snapshot | Nothing new is written. One read loads a whole state and applies up to a day of all tenants' changes |
| Each group's records, and a checkpoint every hour | A gap costs only the time to the next checkpoint. Checkpoints cost disk by the state and not by the changes, and records have no labels |
| Keep frozen catalogs | Reads are free. Each one makes the apply thread copy what it writes to, and a restart loses them |
| **What each write replaced, undone from the present back** | No checkpoint, and expiry is deleting the oldest file. A read costs by how far back it goes, and most mistakes are recent |

- A change has the old resources in hand anyway. The apply thread only lists references to them (`Former`). `PastTrail` encodes and deflates them on its own thread, once a second.
- They are kept by key, so an earlier tenant of a name is simply another tenant. A read first undoes the switches, external networks and tenants, which tells what the name stood for, and then that one tenant.
- The result is an ordinary `Catalog`, so lists, filters and a tenant's view are the code of ordinary reads.
- `TrailRoom` is the audit trail's rule for time, bytes and a filling disk, which both now use.

**Undoing cannot cross a gap,** and under load a member that restarts is sent a snapshot. One rolling restart would have erased the past at all three.
So a member that loads a snapshot compares its old state with the new, off the apply thread, and stores the difference as one *leap*. Only the moments inside are lost there, and they are a 410.
Fetching blocks from the peers would also cover new members, but needs a protocol.

A new history jumps the group numbers, so the way back ends there by itself. That is meant: a time in the lost part would otherwise show a state that it never had.

NUMBERS

## The revert

| Option | Verdict |
| --- | --- |
| The command line exports and applies | A tenant's token could bind no port again, and the API would have nothing |
| Operations, each with `if_revision` | It misses a change to any resource that the plan left alone, so the log would show a revert that did not revert |
| The whole earlier tenant goes into the log, and the state machine compares | Never overtaken. The log and the apply thread pay for the whole tenant to undo one port |
| **Operations, and one stamp for the tenant** | The stamp is its count of resources and their newest revision. If that has moved, the refusal is not kept, and the member reads the few new groups and plans again, up to 8 times |

- A retry's operations differ from the first try's, so the key is remembered with a hash of the request. Kept answers are stored as differences from the operations, which is why a revert's answer lists no resources.
- What cannot be planned, as at a member that lacks the time, first asks the log for the key's answer.
- The group holds plain operations, so the checker, the events and the audit trail know nothing of reverts.
- Addresses, quotas and numbers that wait are judged by the state machine as for any change. An `ofport` that is taken is allocated anew, since no guest knows it.
- **Restraints come from the latest form,** and for what was deleted that is its form at the deletion. Otherwise deleting a tenant and reverting would lift its locks. A deletion inside a leap hides that form, so that member refuses.
- **A tenant's revert sets fields that only operators may.** So it moves no port, and binds only a port that the tenant itself deleted, where it was last. It leaves a port unbound if a later one of the tenant has had that interface, or it could shed that port's limits.
- A tenant that has taken the name since is never replaced: its tokens would see the earlier one's resources.

## What is left

LEFT
