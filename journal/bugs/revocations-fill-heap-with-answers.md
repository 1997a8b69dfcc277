# One tenant's kept answers had no bound if each change took something away

Status: fixed

**Found by** the tester of the core.

**How it showed** Each change replaced a security rule, and named 9,000 labelled networks without altering them. With a heap of 640 MB, all three input controllers ran out of memory after 39 such changes. With more, other tenants got 429s.

**Cause** A change that takes something away passed a full room, however long its answer.

**Fix** From level 6, such writes have as much room again, which is 32 MiB for a tenant. Past that they pass only if they just delete, or if request and answer take at most 256 bytes, as when one port is disabled.
A tester of that fix used the whole reserve up by replacing rules, and could then take none away. So a change that also adds a rule must be short from 24 MiB on.
Alone, a stricter test of what takes away would not do: a tenant can give a rule back without a key, and take it away again. Keeping a shorter answer would give a retry another answer than the first.

**Test** `IdempotencyTest.atLevel6WritesThatTakeSomethingAwayHaveABoundToo`, which fails without the fix, and `replacingRulesLeavesRoomForTakingOneAway`.

**Cost** A tenant that has filled twice its room must send a longer revocation without a key, such as that of a rule of a large group, for up to ten minutes. The commands always send one. [Level 7 ends that](long-revocation-waits-for-room.md).
