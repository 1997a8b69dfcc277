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

### What it costs

`experiments/past/PastCost.java` has 200,000 ports in 2,000 tenants, and moves 2,000 ports for each block. These are one thread's CPU times in three warm rounds, on a busy machine.

| | Measured | At 2,000 changes a second, worked out |
| --- | --- | --- |
| Writing | 3.3 to 3.4 µs a change | 0.02 cores for three members. At 20,000 it is 0.2, or 0.6% of 32 |
| Disk | 61 bytes a change | 10.5 GB a day, so 16 GiB hold a day up to 3,200 a second |
| Reading one tenant back | 0.9 ms for each block | 0.5 s for ten minutes, and 80 s for a day |
| A leap | 0.12 s, and 0.33 s when cold | once for each snapshot that a member is sent |

A deleted tenant of 1,000 ports was worked out and saved again in 73 ms, once, with three input controllers in one JVM and no switches.

**A wrong guess:** the first plan also restored `migrating_to`. Random changes showed that the state machine drops it when the port moves. An old migration is over anyway, so none is begun again.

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
- **A tenant's revert sets fields that only operators may,** though only on ports and on the tenant. So it moves no port, and binds only a port that the tenant itself deleted, where it was last. It leaves a port unbound if any other has had that interface since.
- A tenant that has taken the name since is never replaced: its tokens would see the earlier one's resources. One that a revert made is the exception, so the past notes whom it put back.

**A revert from far back could never be saved.** The log refuses a change that is 30 s old, and a busy day takes 80 s to read, so each try was late.
A member now keeps what it last worked out (`WayBack.Kept`, which is as large as the tenant), and a retry reads only the groups since. So does a revert after its diff. The commands wait 3 minutes.

### Restraints follow the guest

Release 0.8.0 took a port's lock and limits from whatever had its name, or from its first and last bearer. Each mended case left another: [a second revert](bugs/second-revert-lifts-a-lock.md), [a namesake](bugs/namesake-lifts-restraints.md), [a leap](bugs/returned-member-lifts-a-quarantine.md).
A tenant chooses names, and only operators give an interface id. So the id stands for the guest.

| Option | Verdict |
| --- | --- |
| The strictest of all forms since the moment | It brings back a lock that an operator has lifted |
| The latest form of each name | A tenant hides the locked one behind a port of its own. It also holds a port for every name of the period, which [filled the heap](bugs/read-of-the-past-fills-the-heap.md) |
| Restraints of deleted ports in the replicated state | No leap could hide them. But the state grows with every deleted port, and needs a rule for forgetting. Not built |
| **The latest form of the id, and restrained namesakes since** | A second pass, only for the ports that no longer have their id, and only until each is found |

The same form says where the guest was last, which instance it served, and who deleted it.

**A leap after that form is a 410.** It costs this: once every member has been sent a snapshot since a deletion, as in a rolling restart under load, none can put that port or tenant back. An export still can.
The state knows when a tenant's port was last deleted, which would prove most leaps harmless. It does not know that an id was lent to another port inside one, so that was not used.

### What cannot come back

A locked port that stays can block anything: its group, its subnet, an older port's address, a subnet's older range. A tenant's revert also meets every rule of provider networks.

| Option | Verdict |
| --- | --- |
| Refuse, as 0.8.0 did | An operator who has quarantined an intruder can undo none of what that did |
| Teach the plan each rule | Every rule is then written twice, and the next one is forgotten |
| **Try the plan on a copy of the state, and leave what is blamed** | One dry run for each revert, and one more for each such resource, up to 100. References are followed without a trial |

The first form left out whatever was blamed. A count of the causes in the model's runs then showed routers whose pool had shrunk, and with them all the subnets and ports of a deleted tenant, in a revert that "succeeded".
So what an operator can mend outside the tenant is still refused whole.

### The model

`RevertModelTest` draws 2,500 steps for each seed, with about 500 saved reverts. Its judge knows only what an operator could have read after each change. `PastTrailTest` has the seeded clocks.

With the plan of 0.8.0, each of six seeds broke five promises: restraints, an unplugged guest that is not named, another instance's metadata, a member that was away, and the names in a retry. Nine kinds of refusal that the manual does not have came up too, among them a locked port's group, provider networks, a floating IP with no way out, and an heir that was called a stranger.
The first histories missed the member that was away, since nothing came and went inside an absence by chance. That is now drawn on purpose.

In the new code it found four more, in 200 seeds:

- a quota that came from a stranger's heir;
- an heir that was called a stranger, when their forerunner had come and gone inside a leap before the moment;
- a port's last interface id that was taken from a leap;
- a tenant's revert that was refused for an address pair, because the port's address had also passed on.

It does not go through the API, so it has no running guests, no files and no budget.

## Time and memory of a search

`PastSearches` gives all searches a quarter of the heap, by an estimate for each former. They take turns of 5 ms.
A pool of a few threads was rejected, since as many tenants would fill it. Each search also pins the state from which it set out, so only 16 of the tenants' run at once, and 4 for over 2 s. A recent mistake can then always be undone.

A busy tenant is in nearly every block, so an index of tenants saves nothing. A block with 32 owners or more is now deflated in eight lanes by owner, and lists the hashes of its interface ids (`PastLanes`).
`PastCost.java` ran three times each way, in turn, on a busy machine:

| For each block of 2,000 changes | One body | Lanes | For a day |
| --- | --- | --- | --- |
| Reading one tenant | 0.85 to 0.90 ms | 0.21 to 0.31 ms | 75 s, now 18 to 27 s |
| Looking through all tenants for an id | 1.8 to 1.9 ms | 0.04 to 0.12 ms | 160 s, now 4 to 10 s |
| Writing a change, on the past's own thread | 4.9 to 5.4 µs | 6.4 to 8.1 µs | |
| Disk for a change | 61 bytes | 69 bytes | 16 GiB hold a day up to 2,900 a second |

## On a cluster

- `stacks/RevertTest` deletes a tenant of 1,000 ports under two running guests on real switches, and demands a ping within 5 s of the command's start. Five runs took 225 to 337 ms, with the command in the test's own JVM.
- `testing/record` reads the past and reverts beside its other traffic. Its first run had 27 faults, and judged 277 reads and 16 saved reverts. It noticed both when they were falsified. A second seed passed after a restore, with 22 faults.

`tern bench --scale 0.25 --rate 2000 --warm-up 15s --duration 20s` ran on eight cores of a busy machine, in turn with and without the past. The checker passed each time.

| Seed | Controllers' cores without | With | More | Install p99 in ms, without and with |
| --- | --- | --- | --- | --- |
| 1 | 5.36 | 5.42 | 1.1% | 74, 74 |
| 2 | 5.30 | 5.45 | 2.8% | 79, 67 |
| 3 | 5.25 | 5.36 | 2.1% | 47, 51 |

The three writing threads took 0.019 cores of that, as was worked out. The rest was not traced, and includes noise.
With `past_bytes` at 1,048,576, the largest folder in a look each second had 1,048,427 bytes.

## Limits

- `get --at` without a tenant reads them one by one, since `/v1/resources` takes no `at`.
- A member that is wiped or new has no past, nor has one that crashes between loading a snapshot and writing its leap. A leap begins at the member's own last snapshot.
- An operator's revert does not see that another tenant has had an interface id, if that tenant's part of the past [has been dropped](shared-past.md). Otherwise one tenant could keep every other's guests from coming back.
- A deleted tenant's stamp is always 0, so `--if-stamp` cannot notice that it was put back and deleted again.
- A refusal that the log gives only after numbers have settled is not turned into a shortfall.
- A revert takes no `wait=up`.
