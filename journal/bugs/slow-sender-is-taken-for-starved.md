# A chassis controller on a very narrow line can be left out of admission

Status: fixed

**Found by** the tester of [the fix for a half-cut shard](half-cut-shard-gets-all-refused.md), which made it worse.

**How it showed** A logical and a chassis controller were dead, and another chassis controller's line carried 1 Mbit/s. The slowest accepted change took 7.1 s, 13.3 s, and twice over 30 s. Before that fix it took 6.8, 8.0 and 12.8 s. The machine was busy.

**Cause** Only a whole group counted as progress, so a gap of 2 s looked like a cut.

**Fix** Records count too, if they add to the next group of the stream that is furthest behind, in either lane. Those of other streams do not, since they keep coming to a node that is starved of one.

**Test** `OverloadSignalTest.aNodeThatGetsOneLongGroupOverANarrowLineStillCounts`, which failed without the fix. The run on a real narrow line was not repeated.
