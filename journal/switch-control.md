# Who decides what a switch gets

## Problem

At Tern's load the chassis layer sends about 80,000 bundles a second, each two writes and two reads.
That is far more than one thread's system calls, so a shard's sockets must spread over several
loops. Yet each decision about a switch needs the shard's last group, the twin's word and the resync
budget. The layer also may not keep a table for each switch: 4,000 tables of shared rules would be
stored twice over, once by each replica.

## Options

These were weighed, not built side by side.

| Where a switch's backlog and state live | For | Against |
| --- | --- | --- |
| On its driver loop | A busy switch's next bundle needs no thread hop | Takeover, pacing and reports each need a protocol between loops. The standby must wake its drivers for every group |
| On the compute loop; drivers only run jobs | One thread decides everything. The standby's drivers sleep. The same code runs in simulation with nothing shared but immutable lists | Every outcome crosses back, and a switch that was busy waits for that hop |

| How a replica knows that a delta fits the switch | For | Against |
| --- | --- | --- |
| A history of groups, searched from the switch's version | The first idea, and simple | A quiet switch's version is older than any short history, so it needs a second mechanism |
| Each queued update keeps the table's digest before it | One comparison covers live updates, takeover, a cold start with equal tables and a corrupt version | Rests on a 64-bit sum of hashes |

| What is encoded once | For | Against |
| --- | --- | --- |
| A tenant's whole delta as bundle bytes | One copy for each switch | Homes of located rules, joins and merged bundles all need a second path |
| Each rule; the driver picks and copies | One path | A 64-byte header is written for each rule on each switch |

## Choice

The compute loop decides, digests say what fits, and rules are encoded one by one.

Three points of safety came out of thinking through paused peers:

- **A backlog is empty only when the version has passed every group that touched the switch**, even
  if they cancel out.
- **A cold replica treats its first group as having touched every switch.** It cannot know which
  bundle a paused peer has staged, so an equal digest is not enough to confirm: it moves the version.
- **A job is bound to the connection on which it was decided.** A first fill that was queued just as
  the connection broke must not run on the next one, where the switch may have restarted again and
  the commit point is old.

The version rule's `CREATED` turned out to decide nothing. The input layer lets only one record, live
or deleted, own a datapath id in any group, so comparing groups already orders two owners. Comparing
creating groups would be wrong: an older switch can be edited to take a newer one's datapath id.

Adoption names the foreign cluster's id and is not a flag. With a flag, two live clusters that had
both adopted a switch would overwrite each other for ever.

## What the compare-and-swap rests on

Open vSwitch keeps a table's rules in one subtable for each mask, and checks overlap only against the
subtables that it has published. A commit defers publishing to its end (`do_bundle_commit`), and the guard's
subtable is new in most bundles. It is seen all the same because `pvector_insert` appends in place when there is
room and no subtable has a lower priority. That code is the same in 3.1 and 3.7.

On 3.1, with only versions in table 250, two connections sent 32,016 bundles on the right base and 32,164 on a
stale one, with random pauses: all of the first applied, and none of the second. With `table=250,priority=0,ip`
added by hand, a stale bundle applied and left two versions. Rules of priority 1 and 5, and one of priority 0
with no match, did no harm. The guess had been that the check sees every earlier message of its bundle.

| Option | Fault |
| --- | --- |
| After deleting the expected version, add the guard again with the check | Seven flow-mods for five in every bundle. A foreign rule of priority 1 would then refuse every advance |
| Keep a rule with the guard's mask in the table | The audits of 0.1.0 would delete it |
| Leave table 250 to Tern, and say why | A hand edit there and a stale writer together break Prefix until the next audit |

The last stands; the others were not built. Whoever can write to that table can also forge a version.

## Takeover without roles

A replica drives each switch that its twin does not claim to serve, and the second yields when both
claim. The first idea was a timer on the standby for each unconfirmed update. It cannot tell a dead
primary from one that is pacing resyncs or waiting for a commit point, and would have doubled the
work of a mass refill. So the driver says which switches it cannot serve, and only silence or falling
behind in groups is judged from outside.

## What failed

The twins first traded one frontier for all prompt switches. While they shared a shard, each one's
frontier waited for the switches that the other drove, and so for the other's frontier. Bundles went
out on time, but a wait took 1.0 s on the simulated clock, until the switches were declared lagging.
The random fault test could not see it, since it asserts no times; the hand-back story did. Each
replica now also reports a frontier over only the switches that it serves.

Over `ssl:`, every new connection to a switch that had been reached before failed twice. Open vSwitch 3.1
hands out two session tickets, and answers a handshake that brings one back with `internal_error`
("session id context uninitialized"). The JDK and BoringSSL both offer them. No test saw it, since the
third dial succeeds. A switch is now dialed without the address under which its tickets would be kept.

## Load, edits and large tables, in 0.8.0

Few bundles are out at once, but those of a switch that is far slower than the rest hardly count. Under heavy load a switch rests up to 40 ms between bundles. The fill of an empty switch swaps its reservation for the version.

The driving replica has the switch report every edit. A repair is read back, and a table that still differs is emptied and written anew in one bundle.

A large tenant's rules are encoded once, and every switch is sent those bytes. Rules for addresses and locations have their tenant's key and a hash in the cookie.
So three deletions take a large tenant off a switch, and a large table is checked in portions, with bundles in between. A table is compared as it arrives, and only what differs is kept.
