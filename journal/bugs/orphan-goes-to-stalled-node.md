# A shard with no replica goes to a stalled node

Status: fixed

**Found by** the tester of reach and shard moves.

**How it showed.** Two twins died beside a stalled node and a sound one. Five of twelve switches got the next change after 30 s.

**Cause.** The heir was chosen by load among all that were heard.

**Fix.** A [stalled node](stalled-twins-are-never-replaced.md) comes last. It is still better than none.

**Test.** `PlannerTest.aStalledNodeGetsNoOrphanAndHoldsUpNoDrain`.
