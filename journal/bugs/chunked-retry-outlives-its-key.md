# A chunked or long retry could outlive its key, and was applied again

Status: fixed

**Found by** the tester of the core, as a way round [the fix for a long pause](long-pause-applies-change-again.md).

**How it showed** Retries that came after 585 s, and were then held for 70 s, enabled ports that had been disabled since.

**Cause** That fix forgave a request the time that a slow link needs for its body, and a chunked one 7 minutes. Keys are kept for only 30 s beyond their 10 minutes.

**Fix** There is no allowance: a request ages from its first byte, as the manual said. Keeping every answer 90 s longer would have made a small allowance safe, and was not built, since it takes a seventh of each tenant's room.

**Test** `SubmitterTest.aRequestAgesWhateverItsBody`, which fails without the fix.

**Cost** A change with a key must be uploaded within 30 s. The largest needs 2.3 Mbit/s.
