# Nodes that are heard but do no work keep their shards

Status: fixed

**Found by** the tester of reach and shard moves.

**How it showed.** Two chassis twins were cut from the logical layer, or from the switches, or two logical twins from the chassis layer. After 90 s their shard was still stopped, beside a sound third node.

**Cause.** The planner went by silence alone.

**Fix.** Each node says how far groups get through it (`WorkState`). It is stalled only for as long as another node of its layer does better, so a fault of a whole layer moves nothing. A shard with no working replica gets one after 6 s. A stalled node gives up its other places after 30 s, each once its heir has loaded. With no shard it cannot tell whether it is still stalled, so that counts as an absence, and it is tried ever less often.

The planner's random test failed a first version: a dead node's shards went to an emptied node that was still stalled, and waited another 30 s there. I first blamed the choice of heirs for stalled nodes' own places, and changing that did not mend it. A node that has lately failed now gets 5 s.

**Cost.** One more byte in a node's beat. The first version [took dead switches for a cut](dead-switch-moves-shards.md).

**Test.** `PlannerTest`: `stalledTwinsAreReplacedAndThenTriedEverLessOften`, `aFaultOfAWholeLayerMovesNothingThoughItsNodesRecoverOneByOne` and `besideAnyDeadAndStarvedNodesEachShardEndsWithTwoThatWork`.
