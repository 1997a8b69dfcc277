# An upgraded input controller ends on 0.6.0's file of confirmations

Status: fixed

**Found by** the tester of the packet fixes, and a story of an upgrade.

**How it showed.** In four upgrades of five, the input controller ended at its start with "a count of 114 runs past the end". No release had this bug.

**Cause.** [Another fix](stalled-replica-hides-dead-switch.md) added a field to the end of a lagging switch's entry. In a report each entry has its own frame, but in the file `confirmed` they follow each other. No stored fixture has a lagging switch. I first blamed the changes to the log's files, and then the cache of recent groups.

**Fix.** The file keeps the layout of 0.6.0.

**Test.** `StoredTestimonyTest`, with bytes that 0.6.0 wrote.
