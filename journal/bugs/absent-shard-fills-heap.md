# With both chassis controllers of a shard down, released numbers filled the input controllers' heaps

Status: fixed

**Found by** reading, and long listed as a limit.

**How it showed.** With heaps of 192 MB and no chassis controller, 485 moves of 2,000 ports ran two input controllers out of memory in 75 s. Nor could an `ofport` pass to another tenant on any other shard's switch.

**Cause.** A released ofport or seat may not pass to another tenant until its switch has confirmed, so it is remembered. Nothing at all was settled while one shard was unheard, and each release was kept apart, in 160 bytes.

**Fix.** A shard that has stood behind the log for 3 s is away. The others are then settled without it, and all its switches are logged as lagging, with the command that every release has.
From feature level 6, over 10,000 releases of lagging switches are folded into one array for each switch (`FoldedReleases`). That keeps each number's tenant, so it refuses nothing new, and only merges the groups.
A switch has 98,000 numbers, so its share is bounded: 0.4 MB, and 8 bytes for each tenant that has left it. This holds for a dead switch too.

Admission also counted such a shard's rules as owed for 30 s, so that only four large changes for its switches passed in that time. They now owe nothing, like a dead switch.

**Failed fix.** A 503 for every change that might take a number, once the numbers took a quarter of the heap. It refused other shards' tenants too, and needed an exception in the guarantee.

**Test.** `AbsentShardTest`, `FoldedReleasesTest`, and two cases of `InstallsTest`.

**What is still refused.** As in 0.4.0, a port that would take another tenant's unconfirmed number on such a switch gets a 503 `unsettled`, once that number has rested. Only changes that put a port on that switch meet this.
The choice of a number cannot go by confirmations, or the log would not replay.

**Cost.** Once folded, a tenant that has left a switch counts as leaving it with the last one. Below level 6 nothing is folded, so there the absent shard's numbers still take 160 bytes each.
