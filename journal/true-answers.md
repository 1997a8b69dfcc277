# An answer is true, or says that it does not know

Tests from outside found answers that were false although every table was right. Most had one cause: a node took what it had at
hand for the state of the cluster.

## The status of a restarted input controller

In an outage a restarted member has applied only its snapshot, and it measured everything from there. It said "saved 7,494" of
7,793, "0 groups behind" of a switch 299 behind, and "installed 0" beside a peer's 7,082.

| Option | For | Against |
| --- | --- | --- |
| Leave out every figure unless a serving input controller is heard | never false | `committed` is a required field, promised also without a majority, and an outage is when operators read it |
| Keep the figures, and call them lower bounds | breaks no program | 7,494 is a true bound, and useless |
| **Take the best that anyone heard knows, mark it `at_least`, and leave it out if only the own disk speaks** | right in the usual outage, since chassis controllers have every published group | two cases for a program to handle |

Chassis controllers count through their reports, which name the cluster, and not through their `/status`, which does not: after a
restore they still stand at the old cluster's groups. `installed` is remembered only in memory, and a restarted chassis replica
cannot tell what a dead switch holds. So input controllers now take it from each other.

## `pending_switches`

When a chassis shard has not spoken, the input controller names the switches itself. It named those that carry the tenant now, and so
missed the one that a port leaves, and any deleted one. Noting the switches in each change's answer would have changed a stored format,
and still missed a port that leaves in a later change. The log already keeps each released port number until its switch confirms, which
is exactly the missing set. The apply thread hands out a copy-on-write view of that, and a worker searches it.

## `/rules`

A replica answers at the switch's [frontier](frontier.md), which may stand before the replica's head. Waiting until the whole shard
has finished the group would be one word of code, but makes a read wait for large changes on other switches. So the input controller
looks at the group in the answer, and asks again after 100 ms. That works with older chassis controllers too. In an upgrade it asks only the
newest release that it hears.

## "Something else has written"

Starting 600 switches logged this 100 times. A replica knows its twin's bundle by the first two events, an add and a delete in the
version's table. A first fill had neither. It is watched whenever a replica that has seen the empty table yields to its twin.

Judging a commit by its last event, the new version, needs no extra message. But a restore by hand in one bundle ends in just that way.
So a fill now begins by adding and deleting a rule, and the watcher is unchanged.

## The event feed in a rolling restart

A cursor names a held change by its place, and a restarted controller's history starts at its snapshot. After three restarts within
the feed's 60 s of patience, nobody had the change, and a reader that had never paused got 410 everywhere. None of the rejected options was built.

| Option | Against |
| --- | --- |
| Give an event without operations | A program that mirrors the state would silently miss a change, where 410 at least tells it |
| Save the history when stopping | A new file format, up to 128 MiB to write, and no help after a crash |
| Stop waiting for a change once a snapshot has passed it | Under load that is every few seconds, so it shortens everyone's patience all the time |
| **Stop waiting, after 2 s, for changes from before a peer came back** | One restart ends the wait for those changes early |

The first restart warns the other two, which still have the change and tell it whole, with `installed: false`. A cluster with one
input controller, or all three restarted at once, still answers 410.

## After a restart of everything

The last case above was mended later. Each snapshot now also writes the groups since the one before to a file of their own, which is
kept for 70 s. That meets both objections to saving the history: it works after a crash, and the files are a cache, so no release has to
read another's. The short patience stays, for a member that is caught up by a snapshot and so has a gap.

`installed` is kept in a 24-byte file. It is not shown at once, because `tern up` and people wait for that figure after a restart, while
the switches are being filled. It counts once only unreachable switches have held it back for 3 s.

## Not installed, and nobody pending

An answer said `installed: false` with no pending switch when a shard had not spoken, but owned no switch that the change concerns.
Listing that shard's other switches would have been as false. Nothing is left to install, so the answer is now `true`.

## `up` on a switch that restarts empty

With one real switch, `up` stayed true through a whole restart, for 0.5 s of which the table was empty. A replica that loses its
connection only takes its word back, and such a word waited half a second in case a twin spoke. The leader now records it at once when
every replica that it hears has lost the switch, or when the driver finds the table wrong. Reading found one more way: the log ignores a
record that another has overtaken, and nobody repeated a record of "down".

## A node of the wrong release

The manual moved `/opt/tern` in an upgrade, so an old logical controller came back as a new one, and refused its own tier 300 times a
second while it said `ready`. Releases and cluster files now lie side by side, and each node names its own. Stopping such a node was
rejected: it learns of the mismatch only from a caller, so one stray chassis controller could stop a healthy tier. It says that it is not
ready while it serves nobody and refuses somebody. A dialer that is turned away without a word waits longer each time, up to a second.

## The record's model

`testing/record` began as a tester's script for 0.4.0, and that script fails on 0.5.0. It demands that `gateway_switch` and `migrated_from` change only with a revision, but its own model
gives them none, so no product could pass it. Nor does it know `earlier_sources`, or the 412 for a stale write that would revive a resource. The model here has those three, and lost the options that excused findings.
It takes an event with no `ops` to speak for every tenant, in any feed. Its two alarms about that [were right](bugs/tenants-empty-event-says-too-much.md).

With that judge, three runs passed on 0.5.0 (seeds 7301 to 7303).

## The fine points of the status

The OpenAPI document describes each field. It does not say these:

- **`survives`** counts only healthy controllers. A chassis replica must also reach as many switches as its twin, and counts only with the logical controllers that it hears.
  The input controllers that are left must hear each other.
- **`since`** is known to an input controller that has started later only while its history has the change.
- **`zones`** leaves drained controllers out.
- **`waiting`** is the reason of each switch that a change may concern, while that is unconfirmed a second after it was saved. They are marked `unknown`.
- **`former_datapaths`** are those of a switch whose `datapath_id` was changed. `tern forget` leaves its present datapath alone.

## An input controller's own status

`/status` also says whom the controller hears:

| Field | Meaning |
| --- | --- |
| `in_touch` | the voters that it hears, if they are a majority of several |
| `hears_chassis`, `last_heard_ms` | the chassis controllers that it hears; when it last heard each logical and chassis controller |
| `attendance` | what it knows of each logical and chassis controller, for the other members |
| `deaf` | it hears no up-to-date replica of some chassis shard, or was paused or had no majority within the last second |
| `hears_ports` | it hears of every port that is up |
| `wrong_tables` | it knows that some switch has lost rules |
| `due` | the last group that it had a second ago, once it has served for that long |
