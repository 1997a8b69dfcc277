# Inside the layers

How the mechanisms fit together, in the detail that a maintainer needs, as of release 0.3.0.
[The architecture page](../docs/architecture.md) is the place to start, and the other entries here give the reasons.

## The log

### A change's way into the log

Any input controller takes a change and sends it to the leader. The leader makes one entry of
whatever arrived during its [rest](pace.md) after the last, and saves up to two at once. An entry is committed once a majority has
written and synced it. The leader tells the followers at once, every member applies it, and the
member that took the change answers from its own result.

A change is sent for one term and can enter the log only in that term. A member that has applied an
entry of a later term knows whether its change was saved, and sends it again only if it was not. So a
change of leader delays a change, and never repeats it.

| the member | answers |
| --- | --- |
| has applied the change | with its result |
| has `max_pending_changes` changes or 64 MB waiting, or [a long wait](../docs/api.md#overload) | 429 |
| is catching up: it has started, was paused for 2 s or cut off, is sent a snapshot, or trails the leader by 1 s | 503, at once |
| has run at under half the leader's pace for about a second | 503, at once |
| has had no leader for an election timeout and hears no majority; or has had none for 4 s | 503 for a change that it had not sent, 504 for one that it had |
| has waited 8 s for any other reason | the same |

A read first confirms the leader's commit point with a majority, and waits until the member has
applied that far. It relies on no clock. A leader that is removing itself confirms no read.

Followers elect a new leader when the old one has been silent for the election timeout, or at once when its
links close, as in a crash. A leader that runs at under half the pace of a follower, or is [much farther from the rest](steady-leader.md),
asks that follower to lead, at most once in 10 s.
The followers commit without the leader's disk, so one that hangs delays nothing until 16,384 writes or
256 MB wait for it. The leader then holds new entries back, and hands over in the same way.

A long entry holds up the heartbeats behind it, so its bytes count as heartbeats while they arrive. On
a line too slow to carry it in 8 s, the client gets a 504 and the entry is still committed. Other
changes wait behind it.

### Snapshots

Each member takes its own snapshots, in the background, and then deletes the segments before its
previous snapshot. Remembered answers are most of the state and never change, so a snapshot takes over
the previous one's parts by hard links, and writes only the resources and the parts at both ends. The
folder's file system must support hard links, and a copy of the folder need not keep them.

| the next snapshot waits for | why |
| --- | --- |
| `snapshot_after_bytes` of log, or a third of the size of `state` if that is more, give or take a quarter. An entry counts at least one byte for each 0.5 µs that it took to apply | this is what a restart replays |
| ten times the processor time that the last one took; 3 s after loading one | snapshots take under a tenth of a core |
| on the leader, any follower that is still on its way to the last snapshot, for up to 64 times that much log | the follower would have to start over |

At 2,000 changes a second that is a snapshot every few seconds. A member that is behind the start of the
leader's log is sent the leader's snapshot, without the parts that it already has. Meanwhile the
election timeout is at least 2 s at both ends, so that a late heartbeat does not end the transfer.
The member checks the copy before it replaces its own snapshot. If the leader's files are damaged or
unreadable, the leader writes a whole new snapshot from memory and sends that.

A starting member loads its snapshot while it makes its links, passes the gate, votes and saves
entries. It then replays the log, and repeats a read until one takes less than an election timeout.
Only then is it ready. Until then, if the leader fails, it lets the others stand for election first.

### Damage

| found at start | what happens | with only one input controller |
| --- | --- | --- |
| a torn last record | it is dropped | the same |
| any other bad record, or a missing segment | the log is cut there, and the files from there on are kept in `damaged-*` | it refuses to start |
| a bad vote file or snapshot | everything is moved to `damaged-*` | it refuses to start |

The member then has an old or empty disk, which the restart gate deals with. If a write or a sync of
the log or the vote fails, as on a full disk, the process exits with status 70 and acknowledges
nothing more. So it does on reading a damaged entry, and when it cannot save the leader's snapshot, or
the folder or JRaft's record of its own. If it cannot write `state` or a part, that is only logged,
counted and tried again later.

After a failed sync, Linux still reads the unsaved bytes back, and reports no error again. So each start
copies the last segment to a new file, and a snapshot from the leader is copied once more before it counts.

### The restart gate

Raft assumes that a disk never forgets. If A and B save a change, B returns with an old disk and A
fails, plain Raft lets B elect C, and the change is gone. So a member that starts takes no part in
Raft until it has one of three proofs.

| proof | needs | after it |
| --- | --- | --- |
| its note | a note from this boot, and a disk that is not behind it | it is a full member at once |
| a leader | reports from the leader and a majority without this member, none in a later term | it catches up |
| everyone | reports from all other members, twice over | it catches up |

**The note** holds the cluster id, term, vote and last entry. The member rewrites it after each sync
and before it answers. It is a 1 KB file in `/dev/shm/tern-notes-USER/`, named after the member and its
address, so it survives a crash and not a reboot. `-Dtern.notes=FOLDER` in `TERN_JAVA_OPTS` moves it;
the folder must be in memory. In a container, mount it from the host, or each restart counts as a reboot.

**Catching up.** The reports bound what the member can have promised before. It enters the highest
term that it heard, with its vote spent. It then follows a leader, and votes only for a log that
reaches the best one reported, or the one in its note. It stands for election once its own log does.
So after all members lose power, the one with the best log is elected.

A member answers clients only once it has [caught up with the leader](#snapshots).

| situation | three members | five members |
| --- | --- | --- |
| a process crashes and restarts while another is down | resumes | resumes |
| a machine reboots, or loses its disk, while the others run | resumes | resumes |
| the same while one other is down | waits, and says for whom | resumes |
| all reboot, and all return | resumes | resumes |
| all reboot, and one does not return | waits | waits |

The operator can end a wait with [`tern members trust-disk`](../docs/recovery.md#a-member-waits-for-proof).

Empty folders found a cluster only if a member was started with `--found` and all the others turn
out to be empty too. Members with different cluster ids refuse each other's links.

#### Limits

- If a majority lose their disks *and* reboot, nothing remembers what was lost. The cluster goes on
  from the best log that is left, in [a new history](new-history.md).
- A virtual machine that is rolled back together with its memory has its old note too, and is not
  noticed. Reboot it before its controller runs.
- Two processes must never run under one name.

### Tests

| test | shows |
| --- | --- |
| `GateSimulationTest` | the gate's own code, with a model of Raft, loses no entry under seeded faults, and recovers. `-Dtern.seeds=N` runs more |
| `GateStoriesTest` | for each safeguard, an order of events that loses an entry without it |
| `DataFolderTest`, `SnapshotFileTest`, `FailedSyncTest` | flipped bits, torn records, missing files, and a device that fails |
| `ReplicatedLogTest`, `ProposerTest` | outcomes are true through changes of leader and of members; a long entry crosses slow lines |
| `SnapshotTransferTest` | only missing parts are sent; damaged parts and lost answers stop no member |
| `HandoverTest`, `HungDiskTest`, `SequencerTest` | a slow leader, or one whose disk hangs, hands over and drops no change |
| `SnapshotScheduleTest`, `CatchingUpTest` | when a snapshot is due, and when a member is ready |
| `LogCertificatesTest` | whose certificates open a link |
| `StoredFormatTest` | data folders and backups written by each release still load |
| `NewHistoryTest` | what clients get after saved changes are lost |
| `InputFaultsTest`, `RecoveryTest` | real processes with empty, old, damaged and full disks; replacement, backup and restore |

## Reads

One thread of each input controller applies the log. Reads, lists and traces run on workers, which
tenants share fairly. A read first waits until its controller has applied every acknowledged change,
and then uses a **catalog**: the resources after one group, which never changes. A catalog
[shares the state's tables](one-copy.md), so taking one copies nothing. A dry run is a change made in such a copy, which is then dropped.

## Admission

Before the log, a change may wait in [its tenant's queue](../docs/architecture.md#queues). Every input controller measures each change's work as it
applies it, so all know each tenant's use without reports. The state machine counts large changes against a logged budget, and defers
those that find it used up. [True cost](true-cost.md#what-is-bounded) lists each bound, and who waits for it.

## Invariants

| | |
| --- | --- |
| One order | A group is a run of whole changes, numbered by the log. Only committed groups leave the input layer. |
| Determinism | Rules depend on the accepted changes alone: not on batching, clocks, hash order, or whether a replica replayed or loaded a snapshot. |
| Stable identity | A record is (stream, group, sequence number), whoever sends it. |
| Markers prove completeness | A group is whole when its marker and records agree, in any order, from any senders. |
| Whole groups, in order | A switch moves to a group when every stream has closed it, and every part that may write the switch is applied through it. |
| The switch is the fence | Every write applies only to the version that it was computed against. |
| Not loaded is not empty | A controller that has not caught up writes nothing. No timer decides that. |
| Bounded | Every queue and history has a bound. Overload is refused at the API, before the commit. |

## Group streams

A stream is one shard's output for one logical shard, or for one chassis node with all its shards. Both hops use the same code. A
receiver listens to all of a stream's senders at once, so a dead, paused or cut-off sender costs no
time.

| Frame | Says |
| --- | --- |
| `SnapshotRequest` | Send the state for this shard. A cold receiver asks one sender, and leaves the others free. |
| `Subscribe` | Send every group of one lane after this position. Both requests name the format (2, or 4 with a chassis node's [feed](feeds.md)), and the [rules version](../docs/operations.md#a-release-that-changes-the-rules). A sender refuses any other. Towards an input controller it names the receiver's top feature level, and one below the cluster's is cut off. |
| `Answer` | Accepted, or why not: the sender is cold, its history starts later, or it follows another cluster or another chain. |
| `Records` | Some records of a group or snapshot, and the first one's sequence number. |
| `Marker` | The group's record count and digest, a hash chained over the log, and a group since which the stream was empty. One marker covers any run of empty groups. |

Records that contradict their marker or each other are never released. The receiver counts them in
`tern_stream_mismatches_total`, logs an error and fetches the group again.

A stream to a chassis node has two **lanes**, each with its own connections, history and markers. Every
group goes through the prompt lane at once. A tenant's [large part](#large-parts) of a group is only
announced there, and follows in the bulk lane. Meanwhile the switches that it may write stay at the
group before, and [all others go on](#a-frontier-for-each-switch).

A cold chassis controller's snapshots may stand at different groups. It brings each stream up to the
newest of them before it writes anything. A receiver that has fallen out of every sender's history
starts cold again; its switches keep their rules meanwhile. So does one whose senders mostly follow
another cluster than the one it loaded. Histories and queues have [tunable bounds](../docs/tuning.md#streams-between-the-layers).

## Logical controllers

A logical controller turns groups of configuration records into [rules](../docs/pipeline.md) for the chassis
shards. Tenants are sharded by key. Each node runs one shard's first replica, and as a rule another's second, and each
replica reads, compiles and writes on one thread. Four more threads build [large parts](#large-parts). Nothing is kept on disk.

### Compiling a group

A replica keeps its tenants' resources and a few reference counts, and no rules. For each tenant in
a group it builds the rules of the touched resources as they were and as they are, and sends the
difference.

| A change to | Rebuilds |
| --- | --- |
| a port | its own rules. A switch that gains a group's first member, or loses its last, costs one record |
| a security group | its rules, and sends those that differ once to each chassis node with a member |
| a router | its static routes |
| a subnet | its own rules; its ports' too, if it moves to another network or range |

What a chassis node gets depends on the tenant's span before and after the group:

| The span | The node gets |
| --- | --- |
| stays on the node | the difference: each span-wide rule once, and the rules local to its switches |
| first reaches it | all the tenant's rules |
| leaves it | only the switches that left |

A chassis node gets a security group's rules with its first member there, and forgets them with its
last. Large groups stay compiled in a cache of 16 MB.

Output depends only on the stored resources and the group, in key order. So both replicas send the
same bytes, whether they replayed the log or loaded a snapshot.

### Large parts

One tenant's records in one group are a **part**. The replica counts each part's rules before it builds
any, and builds the cheapest at once, up to 2,048 rules for the group, or 16,384 in parts of at most 256. Differences and whole tenants each get that much. For
any further part it sends only **holds**, which name the switches that the part may write, and goes on to the next group.
The part follows in the stream's [bulk lane](#group-streams), in order of group.

The bulk lane's history keeps references to resources, not rules. A part is built when a chassis
replica is ready for it, and built again for one that is far behind.

### Loading and snapshots

A starting replica only indexes the input layer's snapshot, and serves nothing until that is
complete. A snapshot for a chassis replica copies references to resources, and its rules are built as
the link takes them, between live groups. Shard 0 also sends the switches and the base rules.

Each record carries a test for the feeds that get it, so the output depends on no placement. A chassis controller with
another count of shards is refused.

### Two compilers

`IncrementalCompiler` runs here. `PlainCompiler` compiles one tenant from scratch, for dry runs, traces
and the checker. They share only the functions in `Pipeline`, which give one resource's rules, and
`IncrementalCompilerTest` compares them after every group of seeded random changes.

## Chassis controllers

Chassis controllers turn universal rules into OpenFlow bundles, and tell the input controllers what
the switches have confirmed. They keep nothing on disk. A layer that is founded with n nodes has n × d shards, where d is
n − 1 but at most 6. A switch belongs to the shard of its key modulo that number. [The map](healing.md) says where its two replicas run. A node's replicas share one compute loop, one `RuleStore` and the drivers. Both
compute every group and stay connected to every switch of the shard. Some times and bounds on this
page are [tunable](../docs/tuning.md#chassis-controllers).

### Inside a node

| Part | Runs on | Job |
| --- | --- | --- |
| `Feeds`, `FeedIntake` | the compute loop | Load the feed of the node's shards, and [replace it](feeds.md) when they change |
| `RuleStore` | the compute loop | Holds each universal rule once. A switch is only its tenants and a digest |
| `Fleet` | the compute loop | Spreads a replica's switches over the drivers, and puts their word together |
| `Twin`, `ShardLead`, `NodeSpeed` | the compute loop | Decide which replica leads |
| `SwitchControl`, with `SwitchBacklog`, `DrivingDuty`, `TableVerification` and `Jobs` | a driver loop | [Owns one switch](one-owner.md): what it lacks, who drives it, and its next job |
| `BundleTurn`, `BundleWindow` | a driver loop | Decide which switch's bundle goes next |
| `Session`, `JobRun` | a driver loop | The connection; translates, merges and sends a bundle |

A bundle is [usually one write](one-trip.md), commit included. The compute loop hands each
update to the switch's driver at once. Updates that arrive while the switch waits, or while a bundle is
out, are merged into its next bundle, so a slow switch gets fewer bundles and delays no other.

### A frontier for each switch

A [large part](#large-parts) of a group comes late, and holds name the switches that it may write.
Each of those stays at the group before, its **frontier**. Other tenants' later updates for it are parked,
and all other switches go on. The tenant's own later parts wait in line, and hold their switches too.

The part is applied 500 records at a time, between other work. The switch then gets it with the parked
updates, in order of group. A resync or audit meanwhile uses the table at the frontier, and held and parked
updates are reported as in flight. With 500,000 records and updates waiting, the replica takes no more groups.

### Which switch goes first

A node has 32 places for small bundles and 16 for large ones (over 256 rules), divided among the
drivers. A switch whose fastest bundle took *k* times 0.25 ms takes 1/*k* of a place, so the window
grows with the round trip. A bundle that gets no answer gives up its place within 5 ms, or 20 ms if it
is large. Other switches wait in line, and the one that is due first goes first:

| An update | is due after |
| --- | --- |
| of a change to *n* of the node's switches | *n* × 0.04 ms, at most 12 ms |
| with many rules for the switch | that time again for each 100 rules |
| behind an earlier one of its tenant | at least as long as that one |

So a narrow change passes a wide one. A switch takes groups in order, so it is due with its most urgent
update, and takes the earlier ones along.

### The version rule

Each switch holds one rule that no packet reaches:

```
table=250,priority=1,metadata=GROUP,xreg0=DIGEST,xreg1=CLUSTER,xreg2=CREATED actions=drop
```

`DIGEST` is the sum of the hashes of all other rules, `CLUSTER` the cluster's id, and `CREATED` the
group that registered the switch. The [rules version](../docs/operations.md#a-release-that-changes-the-rules), less one,
is added to `CLUSTER` and stands in the top 16 bits of `CREATED`. The cookie [marks the history](bugs/switch-follows-forked-history.md). Every bundle is a compare-and-swap on this
rule, so the switch itself refuses a writer that is out of date:

```
add            <expected>, cookie all ones    # keeps that cookie only if the rule was not there
assert absent  table=250, cookie all ones
delete_strict  <expected>
               ...the rules...
assert absent  table=250
add            <new>
```

A first fill expects a [reservation](by-progress.md#forward-only-after-a-flush) in place of a version.

An assertion is a modify that names a group which cannot exist, so it fails if any rule matches. A foreign rule
in table 250 therefore stops bundles until it is removed, and never lets a stale one through. Open vSwitch would
commit a bundle that lost a rejected message or expired halfway. So the commit waits for a barrier with no error before it, unless
the connection has accepted every rule's shape and the bundle is [sealed](one-trip.md#the-argument).

| The switch holds | The driving replica |
| --- | --- |
| a version whose digest fits the backlog | sends the merged backlog. If that cancels out it still moves the version, since a paused peer may hold a bundle that stops in between |
| a version whose digest does not fit | dumps the table and sends the difference (a resync) |
| a version newer than the replica's last group | waits |
| no version | reserves the switch, asks the leader for its commit point, computes up to it, and resyncs. With no leader the switch stays as it is |
| another cluster's version | does nothing until the switch's `adopt_from` names that cluster; then as for no version |
| an older release's version | resyncs. If that release writes first, it sends an empty bundle that only takes over the version, and resyncs again |
| a newer release's version | does nothing |

A replica that has just loaded cannot know which earlier groups touched a switch. It moves each
version that it drives up to its own first group, and rewrites no rule if the digests are equal.

A deleted switch is emptied by a resync, and keeps a version, so that a lagging replica cannot fill it again. A
switch whose datapath id is not the registered one is never written to. Changing a switch's
`datapath_id` counts as deleting the former datapath.

While a deleted switch cannot be emptied, no network key is used again, since it may still hold rules for them.
`tern forget NAME` is your word that it will never return with those rules. It ends every wait for the switch, and frees the keys.
If another datapath answers at its address, it holds up no wait even before that.

### Edits by hand

The replica that drives a switch keeps an OpenFlow flow monitor on it. A flush, an edit or restored old flows are reported
by the switch itself, and repaired with a resync. Until then no change to its tenants counts as installed, not even an old one.

| The monitor may have missed something | The replica |
| --- | --- |
| after connecting, unless its twin serves the switch | resyncs before it confirms anything |
| when its monitor starts, after a takeover or hand-back | writes on, and reads the table [behind the writes](by-progress.md#tables-that-nobody-watched), unless the twin watched it to the end |
| the switch is out of reach for a second, with no monitor in place | resyncs before it confirms anything |
| an idle switch does not answer a probe, which it gets each second | reports it, and has the twin try it |

Open vSwitch has this monitor since 3.0. With an older one the controller logs a warning, and only routine audits find edits.

### Takeover and hand-back

Every 10 ms the replicas tell each other their last group, their confirmations, their delay, and changes in which switches
they serve and have checked. One of them leads, by a term that either may raise. The other drives only what the leader does not serve.

| The leader | Its twin takes |
| --- | --- |
| closes the link | the lead, at once |
| is silent, or stays behind in groups, for 70 ms; for up to 1 s if it is often late, or the twin's own bundles are slow | the lead |
| stays behind in large parts for 1 to 3 s | the lead |
| has a delay of twice the twin's plus 8 ms, and over twice what the twin's bundles spend in line | the lead |
| loses a switch's connection, or gets no answer from it while [the twin does](by-progress.md#one-switch) | that switch |

A node's delay is the best of its last 16 echoes from switches picked at random, plus the upper quartile of its ticks' lateness.
Once the first replica has been as good for a second it takes the lead back, and 1,600 switches a second. One that was relieved for its delay
stays out twice as long each time, up to 64 s. [Takeovers](takeovers.md) has the reasons. None of this
bears on safety. If the twins cannot hear each other, or a second tier runs beside the first, several
replicas write, and the slower ones' bundles are refused (`overtaken`).

### Resyncs, audits and bounds

- At most 16 resyncs run at once on a node, and 4 while small bundles take over 10 ms.
- An audit is a resync that writes only if the table differs. It logs the switch's name and a rule.
  Routine audits also go round all switches, slowly.
- A refused bundle changes nothing. It is tried again, with any later groups, after 50 ms, doubling
  to 5 s.
- A backlog keeps 15 s, 2,048 updates or 100,000 rules more than six times the switch's table. Past that it is dropped and the switch
  gets a resync.
- A bundle of over 2,048 rules is merged on another thread, and what many switches share is merged once.
- Large bundles are sent in slices of 1 to 20 ms, with small ones in between, and are
  encoded only as fast as the switch reads them.
- A switch that is silent for 7 s is dialed again, with pauses that grow to about 1 s.

### Seats

[A port's rules use its seat](../docs/switches.md#plug-a-machine-in). The cookie of the port's ARP rule is a hash of its `iface_id`, so a table
itself says whose each seat is. Each replica follows a real switch's ports over OpenFlow, and its bridge over OVSDB. Either may write.

- A replica moves an interface to a seat only once the switch has confirmed that seat's rules. It leaves another cluster's switch alone.
- The bridge's `external_ids:tern-fence` holds the newest group that any writer knew. A replica that has not computed that group
  writes nothing. Each transaction is conditional on the fence, and on the ids of the interfaces that it touches.
- A bundle that gives a seat first raises the fence, unless that already stops all who knew a former owner.
  It waits 50 ms at most for that, or 1 s just after connecting.
  It commits only when the seat is empty, muted, or held by an interface that the database shows to be the owner.

If the database cannot be reached, the fence is not raised. A write that a paused replica prepared for a seat's earlier owner could
then still arrive, and would stand until a current replica reaches the database. Seats are given out in rotation, so that pause must
span about 32,000 bindings on the switch, or a restore.

### When a change counts as installed

A change is installed when each switch that carries one of its tenants, before or after it, has
confirmed all of that tenant's updates through the change's group, and each switch that it wrote has
confirmed that group. So a dead switch holds up only the tenants whose rules it lacks, and only until
they leave it.

Each chassis node reports to every input controller, on one link, what has changed in each of its replicas: the last group,
the tenants with updates in flight, and what each lagging switch lacks. A switch lags once an update is 250 ms old (on a busy node, 16 usual bundles), or at once if it is in
trouble. A report repeats only what switches have proved, so for each switch the word of one replica,
of any tier, is enough. A replica that has restarted cannot know what a dead switch lacks. The input controllers know
which tenants have left it, so older changes wait for it only if it carries or carried their tenant.

`installed` says that the switches confirmed a change, and that none is known to have lost it. `trace`, `tern status` and the
page speak of the present: a switch is good only while a replica sees it, and that replica is heard and at most a second behind the log.

A datapath that is registered again gets a new key, perhaps in another shard, and its old shard forgets
what it lacked. Until the new key confirms its registration, the input controllers hold back earlier
changes to the tenants that the datapath may still carry, and free no key for reuse. A report that has
dropped a switch therefore counts only for a reader that has itself come as far as the drop.

## Connections

Every packet is judged as the first packet of its connection would be, by today's rules at both ends.
So revoking a rule stops its connections, with nothing to flush. All that a switch remembers is who
opened each one, and which port is at the other end. A port gets a fresh tracking zone whenever it
comes to a switch, so it never meets what was tracked there before.

A switch that has forgotten a connection, after a migration or a restart, relies on the other end's.
The sender's switch adds a **claim** to each packet, in the multicast bits of its two MACs:

| Claim | The sender's rules allow the packet | A receiver that does not know the connection |
| --- | --- | --- |
| `OPENER` | if the sender opened the connection | judges it by its ingress rules |
| `REPLY` | as a reply, and its switch saw the receiver open the connection | judges it by its egress rules |
| `UNPROVEN_REPLY` | only as a reply, and its switch does not know the connection | drops it |
| `EITHER` | both ways | judges it by its ingress rules |

A receiver that knows the connection drops a packet whose claim does not fit. A made-up reply
therefore gets nowhere: one of the two switches must have seen the connection opened. Unfiltered ports
are tracked too, for the sake of the other end.

An end learns a connection again from the first packet that it receives. If both ends forget before
that, nothing in the network can tell a reply from a forgery, and the connection waits for its opener
to speak. Fragments cannot vouch for a reply either, so a fragmented reply that only the other end
recognises is judged as a first packet. Ports still plugged in by number, as under 0.2.0, receive no claims from other switches
until the upgrade labels them.

## How faithful the simulated switch is

`FidelityTest` sends the same raw messages to it and to Open vSwitch, and compares every answer and the tables. Both:

- apply a bundle whole or not at all, and take [the swap's](#the-version-rule) cookies and assertions;
- tell a flow monitor of every change, and pause it when it is not read;
- drop a rejected message from its bundle, and still commit the rest;
- expire a bundle after 10 s idle, and silently open a new one at the next add;
- refuse a match or an action whose prerequisite is missing.

It differs in that it has no ports, counters, TLS or echo probes of its own. It refuses timeouts, groups, monitors with filters, and the fields and
actions that Tern's codec lacks. It takes 64 connections, and drops the longest silent one to make room for another.

## The load in full

It is open-loop: a change is due at a time that the seed fixes, whatever the cluster has answered.
All times run from that moment, so retries, refusals and the generator's own lag count.

It uses every switch that the cluster has, and makes tenants named `load-N`, after deleting those of an
earlier load; one of over 10,000 ports must first be [deleted in parts](../docs/resources.md#large-changes). It waits until their rules are installed, warms up, and then measures.

| at `--scale 1` | |
| --- | --- |
| tenants | 3,000, with 60,000 ports. Sizes are Zipf with exponent 0.5, from 10 ports to 850 |
| placement | about five ports of a tenant to a switch. The widest tenant is on 800 switches. A new or migrated port lands on any switch one time in ten |
| activity | Zipf with exponent 0.8, by size rank blurred up to twofold. The widest tenant makes about 3% of the changes, so it sets the p99 |
| arrivals | Poisson, 2,000 a second. 2% come in bursts of 20 new ports in one tenant |
| mix | 60% port creation and deletion, 25% migration, 13% group edits, 2% tenant creation and deletion |
| subnet move | once a second, the widest tenant gives a subnet of 21 ports a new range |

This gives just over 3 million rules, a mean of 40 switches touched by a change, and 20,000 rules on 800
switches by a subnet move; `tern check` prints all three. Above scale 1 the population is repeated, so
fan-out stays the same, and the widest tenants take turns to move a subnet.

| option | |
| --- | --- |
| `--scale`, `--rate`, `--seed` | size, changes a second (2,000 times scale, at least 20), and which changes |
| `--warm-up`, `--duration` | 10 s unmeasured, but checked; then 60 s measured |
| `--wait` | every change uses `wait=installed` |
| `--sample` | the share of changes that wait anyway, and the share read back: 0.01 |
| `--wide-tenant` | adds a tenant of `--wide-ports` (5,000) on `--wide-switches` (1,000), with 1% of the changes |
| `--surges` | the widest tenant adds 500 ports in one change every 4 s, and drops them 2 s later. The other tenants get a row of their own |
| `--retry-for` | when to give a change up: 30 s. With 0, a 429 or 503 is final |
| `--parts`, `--part` | this is one of several generators |

Changes go to the input controllers in turn. When one fails, or is silent for 150 ms, the change goes
to another with the same idempotency key, and both answers are recorded. After a 429 it waits 100 ms
for each try so far. A change to a port waits for the answer to that port's last change. *Send lag* in
the summary shows this wait together with the generator's own delay; if it is large, the cluster's
answers were slow or the generator lacked a core.

## The check in full

It replays the committed order through a fresh state machine. After each group it compiles each touched
tenant from scratch. It rebuilds each switch's table from its log, and compares the two after every
bundle, by a sum of 64-bit hashes of the rules' text. Run it after the load has ended. It exits with 1
if it finds any of these:

| finding | |
| --- | --- |
| `saved` | an acknowledged change is not in the group that its answer named |
| `delivered` | a switch ends without a group that affects it |
| `prefix` | after some bundle, a table is not that of the group it names, or that group is not committed |
| `forward-only` | a switch names an older group than before, also across a restart |
| `all-or-nothing` | a change is committed with other operations than were sent, or though every attempt was refused |
| `never-flushed` | a bundle leaves less than half of the rules that should stay |
| `bounded-delay` | a saved change took over `--max-delay` (10 s), from its first sending or its last 429 or 503. The client's pause after that refusal is not counted, unless another attempt was open or had an unknown outcome |
| `once` | a change or a bundle took effect twice, or a retry got another answer |
| `right-answers` | an answer differs from the replay, or a read missed an acknowledged change |
| `installed` | an answer said "installed" before the last affected switch had logged the change |
| `evidence` | a log or record line is damaged, or a group does not replay |

| figure | from | to |
| --- | --- | --- |
| install | the scheduled send | the last affected switch's log time; the answer, if no rule changed |
| acknowledge | the scheduled send | the 200, for changes that did not wait |
| confirm after install | the last affected switch's log time | the answer "installed", for changes that waited |

Changes that were never saved have no install time, and are counted apart. Fan-out counts the switches
whose rules a change altered; *rules* is the larger of those added and deleted, summed over them.
Changes to one tenant in one group each count the effect of them all. `-o json` adds install time for
each second.

The checker keeps two hashes for each installed rule and a few hundred bytes for each change. It keeps
nothing for a bundle beyond the 10,000 groups that it is working on.

It shares the state machine and the plain compiler with the product, so it cannot tell whether the
rules forward packets rightly. The [forwarding tests](#the-forwarding-tests) do that. Real Open vSwitch keeps no log,
and is not checked.

## The audit in full

```sh
python3 testing/audit --seed 1                 # full size: about 9 minutes on 32 cores, and 50 GB
python3 testing/audit --seed 1 --scale 0.05    # 200 switches
```

It starts a cluster with TLS and `tern load`, runs clients of its own beside the load, and plays a shuffled
deck of faults. It judges only what those clients were told and what the switches logged. It needs Python 3,
`ovs-ofctl`, `nft` and, for cuts, root.

Its changes each rewrite several tenants, and every address in one spells the change's number. So any read
or rule shows which change it came from, and the audit knows from [the pipeline](../docs/pipeline.md#how-many-rules)
which rules each switch should hold. Of the load's own rules it checks only the versions, and the last
tables of 200 switches. Other clients race with one `ETag`, rehearse with dry runs, send large changes, fill a
tenant's queue, poll the status, and edit, flush and restore six switches' tables by hand throughout.

| faults | |
| --- | --- |
| one controller in each layer | killed, wiped, paused, cut off or cut off one way for 11 s; slowed; a leader that only its followers cannot reach |
| the same, in part | each loses the controllers of one or two roles, while switches restart empty |
| slow paths | delay with stutter; 1% loss everywhere, while the leader loses one peer in each layer |
| more than that | two input controllers; all three; all nine controllers; both replicas of a shard; short overlapping pauses of all |
| disks | one of the two nodes that hold a change returns with an old or empty disk, while the other is down |
| snapshots | the sender or the receiver dies during a transfer |
| switches | paused; restarted; deleted and registered again while paused; edited while no controller reaches them; refusing a repair |

It prints a verdict for each promise, with the number of cases that tried it. The 10 s bound runs from a change's
first sending, or from the end of a larger outage, and spares stalled switches. A late change is shown with the machine's
load, which excuses nothing. The audit then corrupts its evidence in over 50 ways, each of which the judge must catch, and
runs `tern check` on the switches that it did not edit. It exits with 1 if a promise
was broken, and then keeps its folders; with 2 if a promise was never tried.

| option | |
| --- | --- |
| `--seed`, `--scale`, `--rate` | as for `tern load`. The seed also fixes the faults, but not the timing |
| `--duration` | seconds in which faults begin: 370. The verdicts name any fault that found no time |
| `--only WORD,…` | only the faults with these words in their names. `resize` is played only if named |
| `--upgrade-from TERN` | start with the `tern` of an older release with the same rules version, and upgrade it under load before the first fault |
| `--set NAME=NUMBER`, `--plaintext` | [tuning](../docs/tuning.md); no TLS |
| `--keep`, `--judge FOLDER` | keep the evidence; judge it again |

## The forwarding tests

These tests send packets through stock Open vSwitch, programmed by real controllers. Each runs on both of its datapaths.

```sh
./tern test -pl system-tests -am -Dgroups=forwarding    # user space; also part of ./tern test
tools/kernel-test                                       # the kernel's, in about 25 minutes
tools/kernel-test -Dtest=PluggingTest                   # one class
```

| test | what it expects |
| --- | --- |
| `TrafficTest` | allowed traffic arrives whole, and tenants with the same addresses stay apart |
| `PluggingTest` | an interface with no label, the wrong number or an old label gets nothing, also while controllers are down and after a restore |
| `LabellingTest` | machines that were plugged in by number keep their connections through `tern label` |
| `ConnectionsTest` | connections outlast migrations and restarts, whichever end speaks next; revoking stops them; no port inherits one |
| `OddPacketTest` | fragments pass, forged replies do not, and no odd packet changes another's verdict |
| `NoisyNeighbourTest` | one tenant's connections and floods leave room for another |
| `UpkeepTest` | saved rules forward after a restart with no controller; `tern-attach` leaves another controller's settings alone |
| `PacketModelTest` | every frame agrees with [a model](packet-model.md), through seeded changes, plugging mistakes, migrations and odd packets. `-Dtern.seeds=N` runs more seeds |

All but the last use Linux's own TCP/IP stack as the machines. `tools/rack` makes three hypervisors and their machines as
network namespaces, and `tern-attach` attaches them. It touches none of your interfaces, and leaves nothing behind. It needs
root; without that, these tests are skipped.

`tools/kernel-test` runs the rack under Debian's kernel, in QEMU with software emulation, so your own kernel needs no module.
It installs QEMU if that is missing, and unpacks the kernel in `~/.cache/tern/guest`. `tools/guest COMMAND` runs anything else there.

## Faults under load

Real processes run under `tern load` while `tern chaos` harms them. Cuts drop packets between network
namespaces.

| fault | test |
| --- | --- |
| A logical or an input controller dies with 40 groups in flight. 20 more are seen twice, and one is split between senders with its marker first. The stream counters must show that this happened | `SplitGroupTest` |
| One controller in each layer is paused; then their twins are killed | `ControllerFaultTest` |
| One in each layer is killed, wiped, paused, slowed, cut off, or cut off one way, for 12 s: first with the leader, then with a follower | `ControllerFaultTest`* |
| A slowed leader must hand over. The leader loses only its followers. A chassis controller loses only its switches | `ControllerFaultTest`* |
| A chassis controller is paused in mid-bundle for 2 s or 12 s, and wakes. Its stale bundles must be refused | `ControllerFaultTest`* |
| Both replicas of a shard, all input controllers, or all controllers die and restart | `ControllerFaultTest`* |
| Two of three input controllers die: changes are refused, no table moves, and one restart is enough | `MajorityAndRetryTest`* |
| A reply is lost, its node dies, and the client retries at another | `MajorityAndRetryTest`* |
| One switch stalls and one restarts, and other tenants do not wait | `SwitchFaultTest` |
| Switches stop reading for 40 s. All reconnect at once, full or empty. A stale controller meets restarted switches. A wiped cluster meets full ones | `SwitchFaultTest`* |
| Several times the load that the cluster can carry, with heaps capped, and the logical or the chassis layer slowed | `OverloadTest`* |
| Overlapping random faults on any nodes, with tiny histories, five input controllers, TLS, and switches being deleted | `MayhemTest`* |

`InputFaultsTest` has the empty, old, damaged and full disks. `PipelineSimulationTest` runs the same
controller code over a simulated network, and checks the promises after every step; `tools/mutants`
removes each safety mechanism in turn and expects simulation to notice. Each of its three stories, and `GateSimulationTest`,
passed [100,000 seeds](simulation.md) in an earlier release.

A killed process loses no written data, so these tests cannot notice a missing `fsync`. That takes
machines whose power can be cut; [the figures of 0.2.0](figures-0.2.0.md#thirty-minutes-of-faults) have such a run.

## Metrics

Each metric describes itself at `/metrics`, as do the usual ones of a JVM and its process. This is what those texts leave out.

| Metric | |
| --- | --- |
| `tern_input_fatal_losses`, `tern_input_zones` | Both are up to 10 s old. The first has no value while it is not known |
| `tern_input_changes_total` | Every input controller counts all changes |
| `tern_input_backlog` | It is in [units of work](../docs/tuning.md#the-api) |
| `tern_http_held_bytes` | It includes answers that wait to be printed |
| `tern_chassis_switches` | By `state`: `registered`, `connected`, `served` or `lagging` |
| `tern_chassis_bundles_total` | By `result`: `advanced`, `filled`, `resynced`, `repaired`, `overtaken` by another replica, or `refused` |
| `tern_chassis_takeovers_total` | By the twin's `flaw`: `absent`, `behind` or `slow`. It is `none` when the first replica takes its shard back, or the twin is leaving |
| `tern_chassis_feed_swaps_total` | A node took on or gave up shards, and the old and new `tables` of its other switches `agreed` or `differed`. A difference is a bug: the node logs it, and reads all its switches again |
