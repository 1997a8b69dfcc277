# A new history after lost changes

## The problem

Two of three disks were lost, and the third was ten groups behind. The cluster went on from it, and numbered its next groups as the
lost ones had been. The chassis layer had confirmed those numbers, so disabling a port was called `installed` while the port still got
traffic, and an old event cursor skipped ten groups. A restore drew a new cluster id, which protected cursors and ETags, but a bare
`if_revision` from before it overwrote another's write. If the disk that was left had an old term, nobody was elected at all.

## Options

| option | |
| --- | --- |
| Draw a new cluster id, as a restore does | Leaves bare revisions and group numbers wrong. Every switch waits for `tern adopt`, even after a `trust-disk` that lost nothing. The id is also in each vote file and link greeting |
| Put an epoch beside every number | Changes the API, and does nothing for a client that sends only the number |
| Skip a fixed distance | Two restores of one backup collide |
| **Go on from the clock** | No new field anywhere. To every layer it looks like having fallen far behind, which they all handle: they reload, read each table, and write the difference |

The last was built, and the others only reasoned about. Groups and revisions go on from ten times the leader's clock in milliseconds.
That stays ahead of any history that averages under 10,000 changes a second. A thousand times the clock was the first plan, but the
version rule has 48 bits for the group that created a switch. Numbers of the lost history are below the new one's first, so
`/v1/groups` and the feed answer 410 with no code of their own. Keys and seats skip as in [a restore](restore.md).

## Who knows that the history broke

The member that is trusted, or that finds most disks empty, is seldom the one that is elected. A flag in memory would be lost in a
crash, and one in the vote file would have to travel. The term is already saved and already travels, so that member jumps to the next
million. Each member starts the new history when it applies the first batch of a later million. No snapshot is taken between JRaft's
own first entry of that term and that batch, or the jump would be missed.

## What else was wrong

- The gate refused a vote with an error, which carries no term. A candidate below the term that the others had spent could never learn
  of it, since members with empty disks do not stand. The simulation had missed this, as its members have no pre-vote and raise their terms freely.
- `trust-disk` dropped the member's floor altogether, so two trusted members could elect one of themselves over a better disk.
- A member that returned with the lost entries already applied took the leader's for repeats. It now stops.

## Tokens

A revocation can be among the lost changes, so from feature level 5 a new history revokes every token in the log. No read passes its
barrier between the election and the batch that starts the history. [restart-gate](restart-gate.md) says when most disks count as lost.

## What is left

- A cluster that is founded anew counts from 1. It is another cluster, with another id.
- Old copies of most disks start no new history by themselves. They are [noticed](bugs/old-disks-say-installed.md) by the layers below.
- If the leader's clock is behind, the numbers still pass the last group that was kept, and any that the chassis controllers report. But they can be lower than those of a lost history.
