# The status page called drained and dead nodes serving, and loading ones down

Status: fixed

**Found by** trying 0.7.0 as operators run it.

**How it showed.** Drained controllers left the headline green, and kept the map green with no other at work. The row of the dead node that served the page stayed green. Survivors that took on shards counted as not serving. Text moved the map under the pointer, and a late answer replaced a newer group.

**Cause.** The page went by `healthy` alone, and kept its rows when no answer came.

**Fix.** It counts drained nodes apart, and takes a node to serve if it serves a shard. The status dates a switch's trouble if that controller saw it begin.

**Test.** `StatusPageTruthTest`.
