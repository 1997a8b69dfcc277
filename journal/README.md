# Journal

One entry for each key decision: the problem, the options with their numbers, the choice, and what
failed. Figures are those of the time; [performance.md](../docs/performance.md) has the current ones.
Options that were built and lost are in [experiments/](../experiments).

[bugs/](bugs/README.md) has a file for each bug, and [open-faults](open-faults.md) lists what is known to be wrong. Older entries use old names of classes, which [plain-names](plain-names.md) maps.

## Where the time goes

| Entry | About |
| --- | --- |
| [where-the-time-goes](where-the-time-goes.md) | The main job at full size beside its limit: calm, at 20,000 a second, and after a restart |
| [floor](floor.md) | The least program that does the main job, and what each design choice gains in it |
| [floor-on-separate-machines](floor-on-separate-machines.md) | The same across a network; where 0.3.0 stood at ten times the size, and on 1,000 machines |
| [ruled-out](ruled-out.md) | Twenty prototypes for a cheaper install, of which three gained |
| [sharing-one-machine](sharing-one-machine.md) | The baseline; cores, drivers and collectors for 4,000 switches on one machine |
| [cost-of-isolation](cost-of-isolation.md) | Alternating runs against 0.2.0; a fault that a fix brought |
| [ovn](ovn.md) | A first comparison with OVN, on shared cores |
| [race](race.md) | A fair race against OVN, and a shorter way to `up` |

## Scale

| Entry | About |
| --- | --- |
| [region](region.md) | 15,000 switches in three zones on separate machines: the questions, the figures and the misses |
| [ten-times](ten-times.md) | The bottlenecks at 40,000 switches, in order; pacing the heap's growth, which lost |
| [scale-out](scale-out.md) | Each bottleneck on the way to 40,000 switches on separate machines |
| [separate-machines](separate-machines.md) | Runs on 25 to 74 machines; slow switches neither starve nor make the API refuse |
| [wide-tenants](wide-tenants.md) | What breaks as a tenant widens; 20,000 switches on one machine |
| [large-tenant-above](large-tenant-above.md) | 100,000 ports in the upper layers: pages, limits, and a window for bursts |
| [large-tenant-mesh](large-tenant-mesh.md) | 200 million rules: shared bytes, deletion by mask, and tables read in portions |
| [mesh-or-relays](mesh-or-relays.md) | Each layer's limits for 100,000 ports; real Open vSwitch with 200,000 rules; a prototype of relays |

## The log and its leader

| Entry | About |
| --- | --- |
| [raft-transport-and-log](raft-transport-and-log.md) | JRaft's core on Tern's own links and files; a change is bound to one term |
| [election-timeout](election-timeout.md) | A short timeout that grows while peers' pings come late |
| [failing-leaders](failing-leaders.md) | Electing when a crashed leader's links close; a slow leader hands over |
| [steady-leader](steady-leader.md) | Keeping a live leader through stalls; moving the lead off a slow path |
| [merely-stuck](merely-stuck.md) | Logs that nobody reads, a leader that applies nothing, descriptors and name servers |
| [batching](batching.md) | Groups closed by load, against one change each and a timer; a rest that grows with load and shards |
| [pace](pace.md) | A rest between groups that wide changes skip; the apply thread at high rates |
| [cheap-groups](cheap-groups.md) | Idle shards owe no marker, standbys work in batches, reports come on demand, and the rest shrinks to 0.5 ms |

## Disks, restores and lost changes

| Entry | About |
| --- | --- |
| [restart-gate](restart-gate.md) | The proofs that let a member vote after its disk may have forgotten |
| [receipts](receipts.md) | The lower layers as witnesses against a log that has gone back |
| [failing-closed](failing-closed.md) | No new history without an operator, and no leader without a witness after a reboot |
| [failed-sync](failed-sync.md) | Not trusting what the page cache holds after a failed sync |
| [full-disks](full-disks.md) | A reserve of space, and waiting for room instead of exiting |
| [restore](restore.md) | Keys, MACs and seats after a restore |
| [new-history](new-history.md) | Group numbers and revisions after saved changes are lost |

## The state machine

| Entry | About |
| --- | --- |
| [state-machine](state-machine.md) | Checking a change against its end state; remembered answers as pages of bytes |
| [apply-thread](apply-thread.md) | Overlapping cache misses on one thread, against a second thread; the input controllers' collector |
| [input-rate](input-rate.md) | What a change costs the input layer, stage by stage; why one thread misses twice the rate, helper threads and lanes; the highest rate |
| [state-as-bytes](state-as-bytes.md) | Each tenant as one array; looking ahead over commands; what a change says that it did |
| [one-copy](one-copy.md) | Holding the state once, in tables that reads and dry runs share |
| [views](views.md) | Reads and dry runs off the apply thread; ETags |
| [schema](schema.md) | Declaring each kind of resource once |
| [number-reuse](number-reuse.md) | Confirmations may refuse a change, but never alter an allocation |
| [absent-switches](absent-switches.md) | What may be allocated while switches stay away, and after a restore |

## The API and the command line

| Entry | About |
| --- | --- |
| [request-path](request-path.md) | Where the HTTP threads spend their time, and what was cut |
| [held-bytes](held-bytes.md) | One bound on the bodies and answers in memory |
| [room-to-revoke](room-to-revoke.md) | Revoking when there is no room for the answer |
| [clearing-fields](clearing-fields.md) | A list of fields to clear, since generated clients cannot be trusted with null |
| [what-the-user-wrote](what-the-user-wrote.md) | Blanks in files, puts that keep the switch, running guests, labels, and generated clients |
| [revert](revert.md) | Reading the past, and putting a tenant back |
| [shared-past](shared-past.md) | Sharing the past among tenants |
| [audit-trail](audit-trail.md) | Who changed what; a token that a retry gets again; second events |
| [true-answers](true-answers.md) | The status in an outage, pending switches, fresh rules, and the event feed in a rolling restart |

## Admission and overload

| Entry | About |
| --- | --- |
| [overload](overload.md) | Refusing changes by the work that is saved but not yet written |
| [admission-by-progress](admission-by-progress.md) | Telling a stall from an overload by what gets through; refusals on the connection's thread; first sendings in the log |
| [one-verdict](one-verdict.md) | Why no wait outlasts 0.7 s in an overload; changes that come back from the log; the overload and 20,000 rows on real clusters |
| [flood](flood.md) | Where the time goes under overload; refusing late, fairly and not too quickly |
| [work](work.md) | One measure of work; budgets and turns in place of limits on requests |
| [bullies](bullies.md) | Cheap subnet moves and prices; what still bounds the times beside bullies |
| [queues](queues.md) | Fair queues in place of turns and prices; measuring work afterwards; the baton for large changes |
| [true-cost](true-cost.md) | Counting large changes in the state machine in place of guessing; a queue sized by the measured drain; sharing connections |
| [backlogs](backlogs.md) | Refusals by age and at a pace; where a cold cluster's time goes |
| [rate](rate.md) | A flood waits for a starting cluster; huge pages; collectors and inlining once more; one sync |

## Confirmations and events

| Entry | About |
| --- | --- |
| [install-reports](install-reports.md) | Knowing that a change is installed, without hanging on a dead switch |
| [way-back](way-back.md) | From a switch's confirmation to the waiting client |
| [installed-in-the-log](installed-in-the-log.md) | Why a change is logged as installed before anybody is told |
| [order-of-installation](order-of-installation.md) | One log index stands for any number of second events |
| [away-switches](away-switches.md) | `wait=reachable`; keeping the last word of replicas that have gone |
| [event-feed](event-feed.md) | A cursor that resumes on any node, and that no dead switch blocks |
| [followers](followers.md) | A follower on every hypervisor: an index by switch, and sleepers by topic |
| [following-a-switch](following-a-switch.md) | The feed's filter for one switch, who is woken, and second events while a zone is away |
| [port-up](port-up.md) | Where a port's `up` lives |

## The logical layer and its streams

| Entry | About |
| --- | --- |
| [incremental-compiler](incremental-compiler.md) | Keeping resources and no rules |
| [one-entry](one-entry.md) | One function gives a resource's rules, where they go and what they depend on |
| [streams](streams.md) | Markers that prove a group whole, whichever replica sends it |
| [two-senders](two-senders.md) | Every replica sends, against asking the peer when late |
| [hot-standbys](hot-standbys.md) | Both replicas compute, against recomputing at takeover |
| [frontier](frontier.md) | A large change holds up only the switches that it writes |

## The chassis layer

| Entry | About |
| --- | --- |
| [switch-control](switch-control.md) | One loop decides for a shard's switches; takeover without roles |
| [one-owner](one-owner.md) | A switch belongs to one driver loop, and one update serves many switches |
| [one-trip](one-trip.md) | No barrier for shapes that a connection has accepted; a seal against expiry; echoes against lost packets |
| [chassis-turns](chassis-turns.md) | A rest between bundles under load; reports that end a wait; idle ticks; slow switches |
| [chassis-cost](chassis-cost.md) | Where a bundle's CPU time goes; large bundles beside small ones |
| [bundle-window](bundle-window.md) | Switches wait where their updates still merge |
| [narrow-first](narrow-first.md) | The tail was narrow changes behind wide ones; designs that take turns within one run |
| [table-memory](table-memory.md) | Resyncs lease bytes, from a share for prompt switches and one for slow ones |
| [takeovers](takeovers.md) | Stepping in only to do better, with no table read; what makes the API refuse |
| [by-progress](by-progress.md) | A twin steps in when only it gets answers; inherited tables are read; empty switches are reserved |
| [wrong-switches](wrong-switches.md) | A swap by cookie; the driving replica monitors its switch |
| [openflow-codec](openflow-codec.md) | Rules as objects and as bytes; comparing a dumped table |

## Shards, zones and healing

| Entry | About |
| --- | --- |
| [spread](spread.md) | Many twins and one stream for each chassis node, against pairs of neighbours |
| [zones](zones.md) | Choosing each twin in another zone, with even load; a request names its logical shard |
| [healing](healing.md) | The map in the log, and the planner that heals, drains and evens the load |
| [feeds](feeds.md) | Output that names no node, and how a chassis node changes its shards under live switches |
| [doubling](doubling.md) | The logical shards double in one map, and the former replicas retire by themselves |
| [gentle-moves](gentle-moves.md) | The tail while nodes join and return; patience under jitter; resting while idle |

## Starts and memory

| Entry | About |
| --- | --- |
| [coming-back](coming-back.md) | Frequent snapshots that share their answers; what else made a restart take 17 s |
| [returning](returning.md) | A large member's return, stage by stage; what a change costs the log's threads |
| [loading-side-by-side](loading-side-by-side.md) | Snapshots from where the switches stand, offered before the replay and built once |
| [sums](sums.md) | After a restart, a table is proved by the digest in its own version |
| [write-first](write-first.md) | A replica that has just started takes a switch's version at its word |
| [rebuild-from-the-past](rebuild-from-the-past.md) | A logical replica loads the group at which its receivers wait, so none of them reloads |
| [cold-start](cold-start.md) | A class archive and not the AOT cache; less inlining; a heap that follows the state |
| [heaps](heaps.md) | A steered G1 replaces ZGC; options for few cores and few switches; touching ahead and the AOT cache lost |

## Rules and packets

| Entry | About |
| --- | --- |
| [pipeline](pipeline.md) | Two span-wide rules for each port; revoking connections without a flush |
| [remote-groups](remote-groups.md) | An address book, against conjunctions and expansion |
| [connections](connections.md) | The other end's switch vouches for a forgotten connection; fragments, odd packets and a port's share of a hypervisor |
| [associations](associations.md) | The agent remembers the flows whose ports the user-space tracker does not read |
| [base-rules](base-rules.md) | A switch holds a feature's base rules only while it uses the feature |
| [hand-over](hand-over.md) | Agents copy a migrating guest's tracked connections by netlink, and why the guesses stay |
| [cached-flows](cached-flows.md) | No cached flows for each outside address or source port; fewer look-ups; the race with traffic; a floating IP with no tracker |
| [exact-flows](exact-flows.md) | Giving up wide cached flows on older user-space switches |

## Guests' features

| Entry | About |
| --- | --- |
| [guests](guests.md) | DHCP, the way out, live migration and shared addresses, with no more rules for a port |
| [external-networks](external-networks.md) | Tenants as references, further ranges that change no other rule, and addresses listed in runs |
| [floods](floods.md) | Broadcast, ports with no anti-spoofing, and addresses that guests announce |
| [provider-networks](provider-networks.md) | A mark for each VLAN, rules that are each port's own, and what is left |
| [segment-owners](segment-owners.md) | One owner for a segment, and for each address on it |
| [ipv6](ipv6.md) | An IPv4 address as the alias of an IPv6 one; twins of the base rules; Packet Too Big |
| [ipv6-guests](ipv6-guests.md) | One address by SLAAC and DHCPv6; advertisements after a change; two subnets of Neutron as one |
| [balancers](balancers.md) | Drawing a member by rules; pins that answers make; the two limits that stay |
| [balancer-members](balancer-members.md) | A record that repeats its ports; checks from the gateway's address; rationing only returns |
| [metadata-and-names](metadata-and-names.md) | One device and an alias for each port; names as notes in the rules; a second process that the agent keeps |
| [limits](limits.md) | Limits as a note in the port's rule and rows of the database; what was tried against floods |
| [counters](counters.md) | The agent's own rules count, since a tenant can set all other counters back |

## Hypervisors

| Entry | About |
| --- | --- |
| [binding](binding.md) | An agent maps labels to interfaces, in place of seating; the windows that remain; probing tunnels |
| [seats](seats.md) | Knowing an interface by its id, and moving it to its number through OVSDB |
| [holding-devices-back](holding-devices-back.md) | A migration's destination and a tap's namesake get packets only once the right guest is heard |
| [ordinary-hypervisors](ordinary-hypervisors.md) | No meters, no flush, and a connection limit only for a port that crowds the table |
| [real-switches](real-switches.md) | What seating and the hypervisor's scripts cost; a new seat in one trip; a slow start of commands |
| [hypervisor-state](hypervisor-state.md) | What a hypervisor remembers |

## OpenStack

| Entry | About |
| --- | --- |
| [neutron](neutron.md) | Marks in Neutron's transactions, a fence on each tenant, and the pings that a migration lost |
| [from-ovn](from-ovn.md) | Telling guests of their router's new MAC; why all hosts change at once; what later Neutrons broke; a burst of ports |

## Upgrades and certificates

| Entry | About |
| --- | --- |
| [feature-level](feature-level.md) | One feature level, and new fields beside an old release |
| [changing-the-rules](changing-the-rules.md) | A second tier takes each switch over, marked so that the first leaves it |
| [waves](waves.md) | The log says which release each switch is to have, and either tier takes it by the same swap |
| [rollout-orders](rollout-orders.md) | Who may say that a tier is gone, and where the order is kept |
| [old-releases](old-releases.md) | What served only running old releases, what stayed for their data, and a name for each feature |
| [certificates](certificates.md) | Certificates of former nodes, and their end |

## The code's shape

| Entry | About |
| --- | --- |
| [rooms](rooms.md) | Packages by job, duties and one view of health; matches of 128 bits, one address type, and the map of registers |
| [plain-names](plain-names.md) | Classes named for their jobs, with each old name; the client and the launcher in `platform/` |
| [newcomer-check](newcomer-check.md) | Where a first reader stumbled, and what was mended |
| [build-then-start](build-then-start.md) | An input controller starts in four stages; one type for a peer's status |
| [inside-the-layers](inside-the-layers.md) | The mechanisms for a maintainer, as of 0.3.0 |

## Tests and instruments

| Entry | About |
| --- | --- |
| [ci-runs](ci-runs.md) | Cores and namespaces for each test job; every full run since, with each failure and its cause |
| [lanes-and-gate](lanes-and-gate.md) | Running the tests side by side, and tests that fail by chance |
| [simulation](simulation.md) | One seam under all controller code; what 100,000 seeds found |
| [fault-tests](fault-tests.md) | The simulations, the long fault tests and the searches, and how to run them |
| [forwarding-tests](forwarding-tests.md) | Testing with real TCP/IP stacks, and on the kernel datapath |
| [packet-model](packet-model.md) | One model of what must, may and must not become of a packet |
| [story-losses](story-losses.md) | Why the story of an upgrade missed a TCP message, and what it still loses on starved cores |
| [checker](checker.md) | Comparing sums of rule hashes after every bundle |
| [audit](audit.md) | Judging conditions, views and edits by hand from outside |
| [workload](workload.md) | The shape of the benchmark's load |
| [honest-work](honest-work.md) | Timing heavy work from its first sending; how long commands wait; delay and loss without netem |
| [simulated-switch](simulated-switch.md) | `poll` and static linking, for 4,000 processes on one machine |
| [shared-rules](shared-rules.md) | A simulated switch and a checker for 200 million rules |
| [launcher](launcher.md) | Processes known by their command lines; partitions by namespaces inside the loopback range |

## Releases' notes, figures and checks

| Entry | About |
| --- | --- |
| [release-notes](release-notes.md) | The full notes of 0.1.0 to 0.7.0 |
| [figures-0.2.0](figures-0.2.0.md) | The runs of 0.2.0 |
| [figures-0.3.0](figures-0.3.0.md) | The runs of 0.3.0 |
| [figures-0.4.0](figures-0.4.0.md) | The runs of 0.4.0 |
| [bound](bound.md) | The runs of 0.5.0 |
| [figures-0.6.0](figures-0.6.0.md) | The runs of 0.6.0 |
| [figures-0.7.0](figures-0.7.0.md) | The runs of 0.5.0 to 0.7.0 that other entries cite |
| [figures-0.8.0](figures-0.8.0.md) | The runs of 0.8.0, beside 0.7.0, the first version, the floor and OVN |
| [checks-0.9.0](checks-0.9.0.md) | What the fixes of 0.9.0 cost, what has tried them, and what has not |
| [final-checks](final-checks.md) | The checks of 0.5.0 after its last fix, with those that failed or were not run |
| [final-checks-0.7.0](final-checks-0.7.0.md) | The same for 0.7.0, and the testers' leads that were tried |
| [promises](promises.md) | Every promise of the design and the manual, each with an id |
| [mid-checks-0.8.0](mid-checks-0.8.0.md) | The independent check in the middle of 0.8.0: each promise's verdict, and those that got weaker |
| [final-checks-0.8.0](final-checks-0.8.0.md) | The checks of 0.8.0 after its last fixes, with those that failed or were not run |
| [manual-runs](manual-runs.md) | Following the operator's manual from the release archive: what passed, and what failed |
| [known-in-0.4.0](known-in-0.4.0.md) | What became of the faults known in 0.4.0 |
| [known-in-0.6.0](known-in-0.6.0.md) | What became of the faults known in 0.6.0 |
| [open-faults](open-faults.md) | What is known to be wrong |
