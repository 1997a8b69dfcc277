# A log whose end was zeroed read as a shorter log, and saved changes vanished unseen

Status: fixed

**Found by** the tester of the known bugs.

**How it showed.** With the last records zeroed on two disks of three, or on a sole member's, and a reboot, a deleted port was back and a
revoked token worked. No new history started.

**Cause.** A segment is filled with zeros in advance, and nothing else on the disk said how long the log was.

**Fix.** The file `log/end` has the last entry. It is written after each append's sync, synced within 0.1 s, and lowered durably before a
cut. A folder that does not reach it is damaged, whether by zeros, a short file or a missing one. A mark that is missing or damaged says
nothing. Filling segments with a pattern was rejected: older releases would take it for damage, and it misses a short file.

Damage to just the records of the last 0.1 s before a real power loss still looks like a write that never happened. Telling those apart
takes a second sync before every acknowledgement. The chassis layer's [evidence](old-disks-say-installed.md) covers what it had installed.

A power loss can also keep a later sector of one append and lose an earlier one. That still counts as damage, which loses nothing. The
mark cannot acquit it, since the mark may be behind.

**Test.** `DataFolderTest.aLogThatHasLostItsEndIsDamaged`, which fails without the mark (`tools/mutants 1 marking-the-end`). The gate's
simulation on real files now zeroes ends too. `PowerLossTest` notices a missing sync of entries, cuts, files, names and the mark, and a
mutant removes each.

**Cost.** One more small write for each append, on the path of every change, and ten syncs a second beside it. Older releases ignore the file.
