# A leader that resumes from its memory can append entries that conflict with the true log

Status: open

**Found by** the author of [the receipts](../receipts.md#what-is-left), by reasoning.

**How it would show** A leader's machine is imaged with its memory, goes on saving changes, and is rolled back. It resumes as the leader of the same term, and may append two entries before it steps down.
Their terms and indexes are those of other entries in the true log. If it then follows the next leader and keeps them, its state differs from the other members'.

**Cause** A hearing holds back what a leader sends, and not what it appends to its own log. Raft takes two entries with the same term and index for the same entry.

**Fix** None was tried. [The manual](../../docs/recovery.md) has such a machine rebooted before its controller runs, and it then passes the restart gate.

**Test** No test shows this. `WitnessedTest.aLeaderSendsNothingOnANewLinkUntilItHasHeardTheWitnesses` has only what such a leader sends.
