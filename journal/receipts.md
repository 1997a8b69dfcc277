# Receipts: the lower layers as witnesses of the log

## The problem

A and B save a change. B's machine is rolled back with its memory, so its note vouches for its old disk. A dies, and B and C elect a
leader. The chassis layer's [evidence](bugs/old-disks-say-installed.md) came only once that leader served, and only from two controllers.
Until then a deleted port was read and a revoked token wrote. With one chassis controller it went on for good, and A was overwritten when it returned.

The proof that nothing could be done compared B and C in two runs. It left out the lower layers, which differ between them.

## Options

| option | |
| --- | --- |
| A new leader asks for the highest group before it serves | To know its own last group it must commit an entry, so its log has the later term, and A can never win again. An operator must move folders. And a replica with a wrong number looks just like a true witness, so one confused replica would stop a sound cluster |
| Compare group numbers before the vote | A candidate cannot apply its tail, so it knows only a bound on its last group |
| Carry the entry's term and index in the streams | Exact, but it changes both streams and the relay, and still needs a way to ask |
| **Leave a receipt with each lower controller** | It speaks of the log in the log's own terms, so a candidate can judge it before anything is written |

## The design

A **receipt** says that an entry is committed: cluster, term (and so era), index, the entry's digest, who gave it, whether that was the only voter, its leader's opening, and a
hash over all this. A member makes one for each entry that it applies and that forms a group, or follows a change of members or a loaded snapshot. Budgets and other empty entries get none, so
losing only those stops nobody.

Each logical and chassis controller is a **witness**. On its fourth port, which only an input controller's certificate opens, it keeps, [also on disk](bugs/restart-erases-receipts.md), the highest receipt of each
cluster and giver, 32 at most. So a member that has gone back replaces nothing, and one that writes on replaces only its own.

A leader gives its newest receipt at once to two witnesses of each layer, then rests 10 ms, and gives again if there is a newer. Every member gives it to all within 100 ms. Nothing is sent twice.
A witness shows what it has on each new link. A member that follows no leader also asks one witness every 100 ms, in turn.

A receipt **refutes** a member that follows no leader, if it is of the member's cluster and of its present era or a later one, and the log lacks that very entry.
Below the snapshot, it goes by [the term, its leader's opening and a short digest](bugs/cold-copies-hide-the-loss.md). It counts [whoever gave it](bugs/copy-that-grows-hides-the-loss.md). One without an opening, as from a witness of 0.6.0 or a removed certificate, must come from one of the member's voters, and not from a sole one; a sole voter takes any. A member remembers receipts for as long as it runs.

A **hearing** dials every witness anew. It ends when each has answered or refused, or after 500 ms; a process's first has 2 s, for its cold TLS.

1. **A member counts no vote from a link, and sends no entry, heartbeat or snapshot on it, until a hearing has ended that began after the link was made.** Whoever has gone back, at either end, needs a new link.
2. **A refuted member does neither on any link.** It still votes, takes entries and passes its gate, like any that lags. It asks for pre-votes too, to learn the term.
3. **A refuted leader steps down.** If the receipt is of an earlier term, it won unwitnessed, and its log now outranks the true one. It then raises the lasting [doubt](bugs/old-disks-say-installed.md), so that no log is replaced.
4. **A sole voter answers nobody before its first hearing**, and does not elect itself again while refuted.
5. While there is no leader, and most members have their gate's proof and are refuted, each refuses requests. It says which member to bring back, and names `trust-disk` only once all are refuted.
   That starts an era beyond the clock, the member's own, and that of any receipt that refutes it. A restore or a founding draws another cluster id.
6. A member that has rebooted [leads nobody until it has heard a witness or a leader](failing-closed.md). A peer may [pass a witness's receipts on](bugs/rebooted-member-without-a-witness-is-outvoted.md).

The first draft held a hearing for each vote, and did not wait for a witness that was known to be away. That had three faults. A slow witness could make each hearing
outlast its election, for ever. A machine that resumes as leader holds no election. And a member that was cut off from everything takes its witnesses for away just when it needs them.
Rule 5 first counted only open gates. Old copies of unequal length then said for good that they were catching up, which the manual's run found.
The draft also told every witness every 10 ms, which would be 16,000 messages a second among 160, and is now 400 and 4,800 at the ticks.

## What they cost

Each read and each 200 waits for a **consultation**: a witness takes the newest receipt, and then shows its own. At 2,000 changes a second that took 1.1 of 10.7 cores.
Nearly every entry caused one at each member, with two witnesses, two packets to each, and a file that was opened for each write.

- A member asks only the witness that answered first, until the next tick. Two more are asked for each 5 ms without an answer.
- The receipt and the question go in one packet, and the file stays open between syncs.
- After a consultation that several answers shared, the next waits 2 ms for each further answer. That is at most 4 ms and a quarter for each answer, and never over 8. A read, or a change that waits until it is installed, ends that rest.

Each answer still has a consultation that began after it, so the guarantee is the same. Only plain acknowledgements under load come later.

| 400 switches at 2,000 changes a second, on 12 cores of a busy machine | Cores of the receipts' threads | Acknowledgement less install, at p50 |
| --- | --- | --- |
| Before, twice | 0.81, 0.82 | -1.5, -1.4 ms |
| After, once | 0.48 | 2.1 ms |

With 8 ms as the only limit, the acknowledgements' p99 at full size was 1.17 times 0.7.0's. At that load the lower limit comes to about 5 ms.
The same small cluster ran with flat limits of 8 and 5 ms, in turns on 8 cores. An acknowledgement's median was 2.1, 2.0 and 1.4 ms after the install's, against 0.4 and 0.5. The input layer took 0.05 cores more.
Those cores were too few to show the p99, which was 29 to 39 ms.

A third of what is left is the leader's giving to four witnesses every 10 ms. That stays, since it covers the loss of the one that was consulted.

The rest first went by the last consultation alone. Arrivals are uneven, so it kept falling to nothing, and the three threads went only from 0.81 to 0.51 cores. It now shrinks by a quarter at most, unless nobody came.
A fixed rest was not built: it would slow a client that sends one request after another. Nor was a rest between the file's writes, which would let a killed witness lose a receipt.

## Why it is safe, and stops nothing

Raft elects only a log that has every committed entry of earlier terms. So a true receipt never refutes a candidate that plain Raft could rightly elect, unless a later term has already
deposed it. The rules only hold back votes and messages, which Raft must survive anyway.

In the story above, neither B nor C wins, so their logs stay as they are. When A returns it has the best log and is elected. Nothing is lost, and no operator is needed.
An old image of the first member lacks the entry of any receipt from after the growth. Old copies of all disks elect nobody.

One witness is enough, since it cannot make a receipt up. A replica with a wrong group, of another cluster or of an earlier history has none that counts, and a
damaged one fails its hash. Its reports are still weighed as before, by two.

A failover waits for nothing, since the survivors' link is old, however many witnesses fall silent with the leader. On a new link, a dead witness costs a refused dial, and a silent one 500 ms, or twice that if a hearing was under way.
With the leader, a logical and a chassis controller paused at once, the next change was saved after 118 to 274 ms in six tries, against 114 to 363 ms in 0.5.0 (two cores of a busy machine).

## A loss needs every witness away

Let W keep a receipt for a lost change, and answer within a hearing's time. Each step below was once a bug, and has a test in `WitnessedTest`.

1. **W is asked.** A member dials the nodes of its map and its file, and [any that calls it](bugs/added-node-is-no-witness.md). It does so before it counts a vote. [Each answer](bugs/answer-precedes-its-receipt.md) also waits for a witness.
2. **W still has the receipt.** It is [on disk](bugs/restart-erases-receipts.md), which may be [slow](bugs/slow-witness-disk-hides-the-loss.md). Only a later one from the same giver replaces it, and a member [gives none](bugs/followers-cover-the-evidence.md) on a link until its log has all that W showed there.
3. **The receipt counts,** however the members have changed, in [the true log](bugs/old-copies-ignore-later-members.md) or in [the copies](bugs/copy-that-grows-hides-the-loss.md).
4. **The log is seen to lack it,** by the entry's digest, also [below a snapshot](bugs/cold-copies-hide-the-loss.md), and [whatever took its place](bugs/change-of-members-hides-the-loss.md).

So the copies elect nobody, or stop when W comes within reach. The limits are these:

- Copies from before a restore are another cluster, and a new history has given its losses up.
- With a witness of 0.6.0, step 3 holds only if the giver is one of the copies' voters, and was not alone.
- Step 4 reaches back 4,096 terms. Within one leader's term it reaches 16 million entries, at members that applied them.

## Checks

The claim is that an entry with a receipt from before a rollback is never replaced, and no other is committed in its place.

| `tools/model-check` | states |
| --- | --- |
| three machines, two entries, two elections; one resumes from an image, also as leader | 4.2 million, all searched |
| the same with one election; all three resume | 8.2 million, all searched |
| five machines, one entry, one election | unfinished after four minutes, and left out |
| without receipts; with no new hearing at the link's other end; holding back only votes | each loses the entry |

`tools/mutants` has five for the Java. That which lets entries pass before a hearing survived at first, since only a leader that resumes needs the rule; it has a test of its own now.
`GateSimulationTest` runs the real `ReceiptComparison` among three and five members, with the same three safeguards left out in turn. `WitnessedTest` has real members, and `WitnessLinksTest` the links on a simulated clock.

## What is left

- No witness has the receipt: all that had it have lost their folders or cannot be reached. At [the 200](bugs/answer-precedes-its-receipt.md) that may be only one, and for 200 ms a loss of power takes it too.
  The chassis layer's evidence and the switches' then stop the cluster a little later, as before. A witness that comes within reach later still stops the leader.
- A machine that goes back also forgets its votes and terms. So two members can lead one term afterwards, or one leader use an index twice. Followers [tell such entries apart](bugs/resumed-leader-appends-to-its-own-log.md) by their marks.
- A machine that resumes from an image serves its old state while it reaches no witness, after 1.5 s. If it reached none when the image was taken, it does so at once.
- Old images of most present members, running beside the real ones, give receipts that count. They have saved changes that the real log lacks, so the stop is right.
- A candidate of 0.5.0 holds no hearing, and a lower controller of 0.5.0 refuses the dial.

## The switches as evidence

The input controllers wait half a second for each witness, or 2 s after a start. After a reboot, one must answer. If the lower layers have all lost their folders, only the switches hold later groups.

- It takes the word of two chassis controllers. One is enough if the cluster has no other, or in the ten minutes after all input controllers have rebooted.
- A switch's evidence counts until the log has grown by 16 million groups, unless 0.4.0 or an earlier release wrote that switch last.
- A lost change that touched no switch leaves none.

## The gate and the receipts together, in 0.8.0

- A member that has passed the restart gate votes only for a log that reaches as far as it may have promised.
- Passing gives the process a new *life*, a number that its peers save. They refuse earlier lives of that name.
- A member asks for receipts before it uses a new link to a peer. One that has rebooted does not lead until it has had an answer.
- For 10 s after a new link, a member helps to elect no log that is behind that peer's.
- A machine that was rolled back can use a term and an index twice. So each entry ends with a chained hash, which a follower compares too.
