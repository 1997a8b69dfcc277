# With both chassis controllers of a shard down, released numbers filled the input controllers' heaps

Status: fixed

**Found by** reading, and long listed as a limit.

**How it showed.** With heaps of 192 MB and no chassis controller, 485 moves of 2,000 ports ran two input controllers out of memory in 75 s.

**Cause.** A released ofport or seat may not pass to another tenant until its switch has confirmed, so it is remembered. Nothing is settled while a shard is unheard, and changes are admitted, since no switch waits for them.

**Fix.** While a shard has no controller, and the numbers take a quarter of the heap at 160 bytes each, a change that might take a new one gets a 503 `unsettled` (`HeldNumbers`). Deletions, switches, security groups
and a port's `enabled` still go. Each member judges by its own heap, before the log. Settling the other shards apart would only slow the growth, and forgetting a release would let traffic cross tenants.

**Test.** `AbsentShardTest`.

**Cost.** Tenants on other shards are refused too. A heap of 4 GB holds 6.7 million numbers, which should last the brief's load for about an hour.
