# Auditing conditions, views and edits by hand

The audit judged the eight promises. Conditional requests, reads on views, shared budgets and the flow monitor
came after it, and only their authors' tests had tried them.

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| How to judge a 304, a 412 or a view | search for a linear order; use the committed one | The committed order, which names each write by its idempotency key. Each answer must fit some state between the last write acknowledged before it and the last one sent. That takes one pass |
| When to edit tables by hand | in a fault of their own; all the time | All the time, on six switches. Both wrong answers below needed an edit during another fault |
| How to tell an edit from a bundle in a log | spare the edited switches; recognise each edit's line | By its time and its shape. All other lines stay under the old verdicts, and a table is compared again from the bundle that repairs it. `tern check` gets only the other switches |
| Starved cores | stretch the bounds; show the load | A late change is printed with the number of runnable threads, and still fails |

One verdict had to change. A change to twelve tenants is now large and waits its turn, once for 24 s. For such changes
alone, the 10 s run from when the client was last told to return. A 429 for the cluster's load still excuses nothing.

## What it found

All on a shared machine, with 50 to 200 runnable threads for 32 cores. Later runs, after the fixes, showed none of these.

| Finding | How it showed |
| --- | --- |
| An input controller that had lost only the chassis layer asked for waits of 11 s, while the others refused nothing | a client that obeyed took 11.03 s |
| After both replicas had lost a switch for seconds, one wrote on top of an edit, and the status called the switch good | for 40 ms, with an edit 6.8 s old |
| With no majority, the status left out two flushed switches | for 8 to 10 s, at 4,000 switches. Then 7 of 60, by flushing, restoring old flows and flushing again |
| A tenant's `Retry-After` can be too short, since a node answers before it has heard what was spent elsewhere | 14 of 102 returns were refused again |

## Wrong guesses

- I took a switch with an old version rule for wrong. Restored flows are right if no rule has changed since.
- I held that a bundle from version 0 must give a whole table. A second edit can land between the resync's read and its write.
  The monitor then reports it, and the repair took 16 ms.
- I counted a late retry's 429 as part of the first attempt's wait, which would have hidden slow installs of large changes.
- The audit ran `./tern` for each fault, so a change to the sources rebuilt the product in mid-run. It now builds once.

## The check of 0.3.0

Fair queues, one round trip and cheap takeovers were checked from outside, apart from the work that built them.

### What the audit now tries too

| Promise | How |
| --- | --- |
| A wait that ran out names every switch that lacks the change | Each `pending_switches` is compared with the switches' logs, names for an operator and the count for a tenant |
| `/rules` is fresh | A client asks for it the moment that its change is saved, on switches that large changes hold back |
| The status gives no false figure | `committed` must lie between what was acknowledged 5 s before and what had been sent. A figure may be absent only with `at_least`, and that only in a fault. A lag may overlook no change older than 2 s |
| Fair queues | Three tenants, with 6, 12 and 48 connections, rewrite 1,500 rules on the same two switches without pause. Their shares must be within a factor of two. A modest tenant gets no 429, and takes at most 3 s there and 1 s elsewhere. Then a controller of each layer dies |
| An edit by hand may wait for an audit, but only in a takeover | It is excused if it spares the version rule, and `tern_chassis_takeovers_total` rose between 1.5 s before and 2.5 s after it. The time to repair then runs from the next edit that is not. An edit that is made while no controller reaches any switch is never excused |
| Slow paths and single links | `delay` and `stutter` together; then 1% loss everywhere, while the leader loses one peer in each layer |

Each has a corruption that the judge must notice. The faults that alone try some promise are now played first, since a run at full size
does not reach the end of the deck.

Still not tried here: `up` and seats, since simulated switches have no interfaces, and a forced recovery, which may lose what the judge counts on.
`PortsUpTest`, `PluggingTest` and `NewHistoryTest` have those.

### What it found

| Finding | How it showed |
| --- | --- |
| After all controllers had died, a replica vouched for a table that had been edited meanwhile, without reading it | The status left the switch out, and a new version was committed over 438 missing rules. Only the next edit got it repaired |
| Once takeovers read no table: after both replicas had been cut from their switches for seconds, they went on writing to tables that had been edited meanwhile | 250 rules were missing for 11 s, and the status called the switch good |
| With a logical shard down, a switch that was listed for some trouble was "0 groups behind" | It lacked 400 groups, for seconds. Its lag now counts from what has reached the chassis layer |

I first demanded that a lag overlook nothing at all. Changes that are a few milliseconds on their way broke that, and mislead nobody.

### Runs

All were small, and on a shared machine: the audit at `--scale 0.05`, and upgrades at 0.02.

| Commit | Run | Result |
| --- | --- | --- |
| `f144d29` | the audit, 27 faults | the first and third finding |
| `589e726` | the audit, 25 faults | the second finding. All else held, and the judge caught 55 of 55 corruptions |
| `0b37726` | nine outages and faults of switches | nothing broke. The second fault was still there, so one round does not always show it |
| `37975bb`, with all three fixes | `edit_unseen` nine times | nothing broke; each edit was repaired within 3 s of the cut's end |
| `f144d29`, `0b37726` | `tools/upgrade-test` from 0.2.0 and from `d01a660` | all four passed; the slowest change took 1.2 s |

The bullies saved 99, 102 and 102 changes, and then 95 each. The slowest modest change beside them took 0.11 s.

### Trying to tear a table

I read [the argument](one-trip.md) against `handle_bundle_add`, `add_flow_init`, `check_mask`, `check_actions`, `do_bundle_commit` and
`bundle_remove_expired`, and found no way to a rejection that it misses. `max_ports` is a constant, since nothing calls `ofproto_init_max_ports`.
A resubmit by the original tuple has its own subtype, and so no shape.

`TearingTest` then puts a relay between a running cluster and Open vSwitch 3.1.0. It dumps the table after every commit, before the controller
hears of it, and compares it with `/rules` for the group that the table names. No table was torn by:

- an expiry at seven places in a bundle that came with its commit, three of them with the table flushed meanwhile;
- a flush, or the end of the connection, in mid-bundle;
- a switch that comes back and rejects what it took before; `ct_state` or `ct_zone` turned off; a flow limit that refuses or evicts;
- replicas that are paused in mid-bundle, and wake after their twin has gone on.

Without the seal's check, four of the seven expiries tear the table. With every shape taken as proved, the switch that comes back does.
My first version of that case missed the mutant: the first write after a reconnection is a resync, which has a barrier anyway.

### Fault tests that changed with their code

| Test | Verdict |
| --- | --- |
| `LargeChangeTest` | Back at 2 s |
| The audit's `wide` and `bulky` | Timed from the first sending again, with no excuse for a 429 |
| The audit's 429 client, and `arrive_late` | Right. Budgets are gone, so a full queue is what a tenant can earn. The corruption now picks a change that no outage excuses |
| The audit's status reader | **Too lax:** it took an absent `committed` or `installed` at any time. Mended, as above |
| `BenchTest`'s bullies | Right, since a bully is now held for 5 s before a 429. It is stricter for bystanders, and the audit sees the 429s |
| `SeatingTest`, with a paused replica | As strict: both cases fail once the fence is ignored |
| `PluggingTest`, with a tap's name reused | **Laxer:** it waited for the guard before the next machine started. A new case does not wait, and passes |
| `PortsUpTest`, `SeatReportsTest` | Right. Silence no longer takes a port down, as the manual says, and a replica that lacks the switch does |
| `NoisyNeighbourTest` | Weaker, as the product is. Without meters, a flood of ARP or pings on the kernel's datapath spares only other tenants' cached flows |
| `ModelMember` | Right. A refused vote carries the voter's term exactly when `RaftCalls` sends one |
| `ReplicatedLogTest` | Stricter. The same entries, and now the place of the break too |
| `SnapshotScheduleTest` | The same threshold of 20 MB, from the new ratio |
| `WrongSwitchTest`, `RandomFaultsTest` | Weaker as the guarantee is: an edit in a takeover may wait for an audit. A flush still may not |
| The model and simulated switches | Right. They reject an add only where Open vSwitch can, and otherwise the commit |
| The deleted tests of turns and budgets | They went with their code. **Nothing replaces** those that held that an election, a cold shard or slow layers that keep up refuse nothing. The audit prints the modest tenants' 429s by fault |

## The last check of 0.3.0

The fault tests that changed late were reviewed by someone who had written none of them. The simulations ran with many more seeds, and the audit at full size.

### What more seeds found

| Finding | Cause | Outcome |
| --- | --- | --- |
| After an edit by hand, an obsolete rule stayed on a switch that was called good; 1 seed in 1,500 | Two replicas repaired it at once. The one that was behind put the rule back and kept the version, so the other's swap passed on an outdated dump | Fixed. A resync that hears of another replica's bundle after its dump is done again. 6,000 seeds pass |
| After a flush by hand, a switch was filled with an older group than it had held; 13 seeds in 1,500 | A replica stalled while filling an empty switch, its twin filled it, and the flush emptied it again. A restart ends the stalled connection, but a flush does not, and leaves no rule to compare with | Not fixed, and now a stated limit. The table is whole, and is then brought up to date |

The other chassis stories passed 2,700 seeds each, and the pipeline's three 2,400 each. The slow ones, of bulky bundles and busy twins, passed 150.
Upgrades under load from 0.2.0 and from `d01a660` passed at scale 0.02.

### The late tests

| Test | Verdict |
| --- | --- |
| `RandomFaultsTest`'s flushes | **Too lax:** the second finding had turned off every check of a commit. Prefix is back for all, and Forward only for all but the first after a flush |
| `RandomFaultsTest`'s edits | Weaker than the guarantee. Audits run every 0.5 s, so they would hide a monitor that misses edits. `WrongSwitchTest` covers that, in fixed cases only |
| The audit's excuse for an edit in a takeover | **Wider than the guarantee.** Any node's takeover excuses all six edited switches, since the counter names none. Nor must an excused edit ever be repaired. The verdict prints how many needed the excuse |
| Switches that refuse at the commit; the pause that expires a bundle | As strict. Without the seal 3 of 150 seeds tear a table, and with every shape taken as proved, 10 do |
| `UpgradeTest`'s switch in line | Stricter. The limit is the same, and all five seeds fail without the read that it guards |
| `SeatingTest`'s delayed write | Rightly changed, since no chart names a seat that was never given. Both cases fail if a reuse leaves the fence alone |
| A new seat with no write to the fence | Safe. Only a chart from before the last reuse can give that number to another, and the fence must already stand there |
| Two to four chassis nodes in `Story`; `OneTripTest`'s echoes | Wider; right. The second counts echoes, and does not show that they cure a loss |
| `PluggingTest` and the audit's status reader, as mended | Right |

In a run that is mostly outage, the audit can say that it missed a corruption: some pick the middle of the evidence, which then lies after the last write.

### The run at full size

`python3 testing/audit --seed 1 --duration 290` ran once, on `0c17c62`, with 32 cores to itself: 4,000 switches and 2,000 changes a second.
It **passed** in 393 s. Every promise held, `tern check` agreed, and the judge caught 55 of 55 corruptions.

| | |
| --- | --- |
| Judged | 17.5 million bundles; 27,564 changes of the audit's own, beside the load's 613,886, which were all saved |
| The audit's slowest change | 3.25 s during a fault; 3.56 s from the end of a larger outage |
| The load's slowest change | 15.2 s, with outages included that the bound does not cover. Only the audit's own changes are held to the 10 s |
| Edits by hand | The slowest repair outside an outage took 0.46 s. Of 187 edits near a takeover, 2 needed the excuse |
| Bullies | They saved 143, 144 and 144 changes. The modest tenants got no 429 in the whole run |

The run was shortened from 370 s, and played 22 of 28 faults. It left out a kill and a slowing of one controller in each layer with the leader among them,
a pause of one in each layer with a follower, the loss of both replicas of a chassis shard, and two of the three partial cuts.

### A second run, after two late fixes

`python3 testing/audit --seed 2 --duration 330` ran once, on `0458d00`, at the same size and with 32 cores to itself.
It **passed** in 444 s. Every promise held, `tern check` agreed, and the judge caught 55 of 55 corruptions.

| | |
| --- | --- |
| Judged | 20.5 million bundles; 31,909 acknowledged changes of the audit's own, beside the load's 691,420, which were all saved |
| The audit's slowest change | 3.72 s during a fault; 4.13 s from the end of a larger outage |
| The load's slowest change | 13.8 s, with outages included that the bound does not cover |
| Edits by hand | The slowest repair outside an outage took 0.64 s. Of 203 edits near a takeover, 3 needed the excuse |
| Refusals | The bullies saved 155 changes each, and the modest tenants got no 429. The load got 125,401, so the cluster still refuses when it is behind |

It played 26 of 28 faults. It left out `each_layer wipe follower` and `lose_roles chassis chassis logical`.

### Three late fixes, by reading only

None of them can tear a table or call a change installed too soon. No test was run without its fix for this review, and none of these cases was reproduced.

| Fix | Finding | Its test |
| --- | --- | --- |
| `37db40a`: late answers refuse nobody | Overload still shows, in the groups computed, the median switch, and any switch that stands in line for two ticks. A line of only those switches that the leading replica has left to its twin no longer counts, unless they are most of the shard | Real, and the older cases still demand the signal. None covers that line |
| `0458d00`: more time after a late answer | **It can break the 2 s for edits by hand; see below.** The takeover from a replica that is dead, paused or behind does not use the extra time | Real for starvation. Nothing tests the 6 s cap, its decay, or a cut after a stall |
| `f2d7344`: a crossed repair is checked again | It can only cause another check. It needs the monitor, so a replica that gives the switch up in mid-repair can still miss the other's bundle. That is the stated limit for a switch that changes controllers | Real: it ends by comparing whole tables |

**Still open.** One late answer earns a switch up to 6 s more for its next job. That halves with each prompt answer, but not with time or a new connection.
If only the driver's link to that switch is then cut with a job out, the twin steps in after up to 6 s, where it took 0.1 s. That is within the 10 s for a change.
But the twin does not watch meanwhile. A flush in that time can stay unrepaired past the 2 s, and a smaller edit waits for a routine audit.
At best the status lists the switch as behind. The guarantees excuse only an edit "just as the switch changes controllers", and never a flush.

## The check of 0.4.0

It was made by someone who had written none of the release.

### What the audit now demands

| Change | Why |
| --- | --- |
| No edit by hand is excused, and every last table is compared | The guarantee lost its exception for takeovers. `edit_in_takeover` stops each chassis controller and at once edits two switches that nothing else edits |
| `overload`: every logical controller runs a tenth of the time under the bullies, and the leader dies | Only a 429 inside it restarts the 10 s of the audit's changes. A 429 must come in 5.5 s, where a bully's had 7 |
| `lossy_links`: one controller of each layer is 50 ms away and loses 5% | The deck had only 1% loss, and one far node |
| `replace_leader`, `replace_lost_disk` | A removed leader runs on and must answer nothing. Disks are lost before and after a change of members, and the leader dies in mid-change |
| Every change of the load is held to 10 s | Before, only the audit's own were, and 15 s went untraced. A change counts as installed when some status first says so, which can only overstate its time |
| A put that changes nothing keeps its revision; a wait that ran out names some switch; no cursor is ever lost | New promises of the manual |

Each check of the load, the puts and the waits has a corruption. The judge could also hang for good as it ended its workers, since one that was just forked missed the signal.

**Not judged here:** packets, and so Isolation, DHCP, NAT and live migration; `up` and the agent; a forced recovery, a restore and the loss of most disks; a new member under a new name,
and more than three members; a missing `fsync`; a hung disk; an upgrade that changes the rules; slow switches; labels, the audit trail and compute tokens.
Rules that carry no address, in tables 24 and 46, are compared only at the end and by `tern check`. For changes that are not its own, the audit believes Tern that they altered nothing.

### Tests that changed with their code

| Test | Verdict |
| --- | --- |
| `BusyTwinsTest`, the busy survivor | It had become **too lax:** the hand-back got 2 s, and after a failure 30 s. The product was mended, and it is immediate again. Two reads of each table are rightly allowed, since the guarantee now needs them |
| `WrongSwitchTest`, `RandomFaultsTest`, `FidelityTest`, the model switch | Stricter or as strict. Every edit is back under a takeover, with no routine audit to help, and a flush erases no mark |
| `AdmissionTest`, `CostTest`, for `DoorwayTest` too | Stricter. But the model now runs 400 ms first, so nothing there tries a cluster that has no budget yet |
| `PluggingTest`; `BindingTest` for `SeatingTest` | **Weaker, as the product is,** in one case: a namesake tap that is set up under an old label. The rest is as strict. The crash of a host is now tried only on request |
| The story `up_first` | **Looser.** On the emulated kernel, 4 to 10 datagrams crossed with a gap of 250 ms, and the gap became 1 s. That lies in the first stated window |
| `GuestsTest`, the migrations | **Looser,** after one lost ping. The destination is now plugged in 1.2 s before `migrating_to`, and the manual has it after. The cause was shown without a migration, but no test demands no loss in the manual's order |
| The gate's simulation | As strict for safety. Healing got 200 rounds for 100, but the 1,000 seeds pass with 100. It also deposes every leader after ten idle rounds, without which 4 seeds stall. The one that I read had a leader without a majority, which JRaft deposes too |
| `SplitGroupTest` | As strict. It sets the old `backlog_floor`, or the API would close before the groups that it needs are held |
| `UpkeepTest`'s meters | Rightly deleted. 0.3.0 has removed the old meters, and removing every meter was itself a fault |
| `EventFeedTest`, `RestartedInputTest`, the audit's events | Right. A late change is told after 2 s, and its second event is demanded |
| `StoredFormatTest` | Stricter, now that format 5 is stored. A restore must revoke tokens |
| `ChangesTest`, `ConditionalRequestsTest`, `Reachability`, `RuleGrowthTest`, `SequencerTest` | They follow deliberate changes. Of several empty patches with one tag, all now succeed |
| The others | Renamed, moved or widened. No count of seeds fell |

### The guarantees

| Guarantee | Against 0.3.0 |
| --- | --- |
| Prefix | Stronger: 2 s for every edit. The agent's tables are left out |
| Forward only | Stronger after a flush. It now names `ovs-ctl restart`, which could always put old rules back |
| Bounded delay | "A few slow switches can take longer" became a least speed of 25,000 rules a second. That is no weaker, but I found no measurement that Open vSwitch reaches it |
| Isolation | **Weaker in one case,** by design: a tap that is set up under a vanished guest's label is taken for that guest until it is relabelled. The guard prevented that. The manual called the windows short, and no longer does |

### Small runs

Three ran at `--scale 0.05`, on 8 crowded cores. They found one fault.

| Finding | How it showed |
| --- | --- |
| While the logical layer was slow, the status listed no switch, since it knew only of those behind the chassis layer | Three switches lacked changes that had been acknowledged 2.0 to 2.4 s before. `installed` was true to the logs. Fixed in `d3120b47` |

### The run at full size

`python3 testing/audit --seed 14002 --duration 400` ran once, on `32dfb849`, with 32 cores to itself: 4,000 switches and 2,000 changes a second.
It **failed**, through a fault of Tern's, and ended at the 11th of 33 faults.

| | |
| --- | --- |
| What happened | The leader was killed in `overload`, and started again. It applied about 30 entries a second, and was 83,000 behind and not ready two minutes later. It gave no wrong answer, and the other two went on |
| Cause | Every removal of a port rebuilt a `SharedTable` of all ports. A table was rebuilt when it had under 8 entries for each place in its directory, and one crowded page makes the directory that large again |
| Why that node | The hash's factor is random in each process, and the bits that choose a page were a plain product. Its heap dump had `0x473328033fc4f207`, which puts 383 of 60,000 consecutive keys where a page holds 204 |
| How often | 4 of 20,000 random factors do that to 60,000 or 70,000 consecutive keys. So a run that passes does not show it mended; a test with that factor does |

The other 26 verdicts held, and `tern check` agreed. The judge caught 56 of 59 corruptions; the other three need a run that ends.

| | |
| --- | --- |
| Played | `lose_data` twice, `refuse_repair`, `replace_lost_disk`, `isolate_leader`, `lossy_links`, `stall_switches`, `edit_in_takeover`, `bully`, `spoil_paths`, `overload` |
| Judged | 15.7 million bundles; 29,901 acknowledged changes of the audit's own, and 603,827 of the load's, which were all saved |
| The audit's slowest change | 1.99 s during a fault; 2.53 s from the end of a larger outage |
| Over 10 s | 7,272 of the load's, up to 17.4 s from the first sending. All fell in the two `lose_data` faults, which leave no majority, and were installed at most 1.3 s after all nodes were ready. Outside outages and stalls the slowest took 1.91 s |
| Edits by hand | Each was repaired or reported in 2 s, with no excuse. The slowest repair took 3.23 s, in a takeover |
| Bullies | They saved 229, 256 and 258 changes. The modest tenants got no 429 |

**Not tried at this size:** the other 22 faults, among them `replace_leader`, `lose_roles`, `edit_unseen`, `kill_all` and every `each_layer`; and the comparison of the last tables.
`overload` was mild: it earned the audit's clients some 300 refusals, and says nothing of ten times the rate. The whole deck needs about `--duration 620`.

### The run after the fix

`ad869e4a` mixes the hash fully, lets removals pay for each rebuild, and tests the factor above. `python3 testing/audit --seed 60417 --duration 620` then ran once on that commit,
which has the release's product code. It played the whole deck, 34 faults, and **all 27 verdicts held**. It was stopped after the verdicts, so the judge's trial on corrupted evidence did not end.

| | |
| --- | --- |
| The audit's slowest change | 6.73 s, after all controllers were killed |
| Over 10 s from the first sending | Changes of the load, while there was no majority or a logical shard had lost both replicas. They took up to 21.4 s in the three such faults that we looked at |
| Slowest repair of an edit | 3.66 s outside an outage, and it was reported in 2 s |

## Running it

```sh
python3 testing/audit --seed 1                 # about 10 minutes on 32 cores, and 50 GB
python3 testing/audit --seed 1 --scale 0.05    # 200 switches
```

It starts a cluster under load, plays a shuffled deck of faults, and judges only what its own clients were told and what the switches logged.
It then corrupts that evidence, to show that the judge would notice. It exits with 1 if a promise was broken, and with 2 if one was never tried.
The deck has kills, pauses, whole and partial cuts, lost zones, slow and lossy links, overload, edits by hand, failures while shards move, and changes of members with lost disks.
Its switches are simulated, so it judges no packet, no port's `up` and no agent. It forces no recovery under load, but `--recovered` forces one first.
It needs Python 3, `ovs-ofctl`, `nft` and, for cuts, root.

`--only WORD,…` picks faults, `--whole-deck` goes on until each has been played, and `--upgrade-from TERN` starts on an older release with the same rules version.
`--keep` keeps the evidence for `--judge FOLDER`. `--help` has the other options.

`python3 testing/audit/neighbours.py` repeats each verb on each field of a large tenant, in about 10 minutes on four free cores. A modest tenant on the same switches must never be refused, or wait 5 s.
`CostSearchTest` and `RebuildSearchTest` are its short form, which needs no clock.
