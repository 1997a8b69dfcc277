# A leader that resumed from its memory kept entries that conflicted with the true log

Status: fixed

**Found by** the author of [the receipts](../receipts.md#what-is-left), by reasoning.

**How it showed.** A leader's machine is imaged with its memory, goes on saving changes, and is rolled back. It resumes as the leader of the same term, and appends entries before it steps down.
Their terms and indexes are those of other entries in the true log. It then followed the next leader, kept them, and applied them: it read `before, stray, too` where the others read `before, saved, too`.
A reboot after the resumption did not help, since the entries were on its disk.

The kind has more members:

- A follower that had the true entry told the resumed leader that it had saved the new one.
- A machine that forgets its vote lets two members lead one term, with the same effect.
- Any member that resumes numbers its proposals from the image's count. It took a command from the forgotten time for its own, and gave that one's answer to a client whose change was not saved.

**Cause.** Numbers stood for content. Raft takes two entries with the same term and index for the same, and Tern did so for two commands with the same process and number.

**Fix.** Each batch ends with a **mark**: a hash of it and of its leader's batch before. An entry that sets the members derives one from the entry before it, and a snapshot keeps that of its last entry.
Every request of a leader carries the mark of the entry that it goes on from, and the leader's last index. `LogMatching` compares before JRaft sees the request:

| The follower has | It |
| --- | --- |
| an entry of the leader's own term that the leader lacks, or has otherwise | deposes the leader, and keeps the entry |
| another entry of an earlier term under the same numbers | drops it, as in any conflict |
| such an entry that it knows to be committed, or an applied one where the leader has a later term | raises the [doubt](old-disks-say-installed.md), which stops all and overwrites nobody. In the second case it used to exit, and lose the entry at its next start |

A proposer compares a command's bytes too.

| Rejected | Why |
| --- | --- |
| Append only after a hearing | A resumed leader does not know that it has resumed, so every entry would need one |
| Drop the uncommitted end on stepping down | It may be committed without this member's knowing, and a crash before that leaves it on disk |
| Have the leader send again all that a follower has not applied | A restarted member would fetch everything since its snapshot |

**Cost.** 9 bytes in each entry, and 20 in each request. Older releases skip both. A leader of 0.5.0 sends no marks, so only the entries in its requests are compared, by their last 8 bytes.

**Test.** `ForkedLogTest` writes such entries into the logs of real members, and `ProposerTest.anotherCommandUnderItsNumberIsNotTakenForIt`. No test images a process's memory, and the model check has no marks.
`tools/mutants 1 matching-by-marks marking-a-snapshot deposing-a-shorter-leader`.
