# An heir that cannot load stops all moves of its layer

Status: fixed

**Found by** the tester of reach and shard moves.

**How it showed.** One chassis node was cut from the logical layer. A drain chose it as an heir, and kept four of eight shards for 150 s. The next drain moved none.

**Cause.** Any node that was heard could inherit, a move waited without limit, and no other began meanwhile.

**Fix.** A [stalled node](stalled-twins-are-never-replaced.md) inherits nothing, and a move ends once its heir has been stalled for 5 s.

**Test.** `PlannerTest.aStalledNodeGetsNoOrphanAndHoldsUpNoDrain`.
