# A bound in bytes for resyncs

**Problem.** 600 switches that shared a tenant of 19,000 ports restarted empty. A chassis controller with a heap of 1 GiB, which needs a tenth of that in calm, died of it after 58 s.
A resync gave its place back after half a second, so that [slow switches kept no sound one empty](bugs/slow-switches-keep-sound-one-empty.md). On busy cores every resync is slow, so their number had no bound.

**A wrong guess.** The fills looked guilty, but a fill is only a list of rules that all switches share. The heap held dumps: 3.3 million listed rules, of 130 bytes each, in the last histogram before the end.

**Options**

| | |
| --- | --- |
| Keep the place for the whole job | Brings the old bug back: 14 s |
| Compare a dump as it arrives | Not built. By estimate the index of wanted rules still takes 40 bytes a rule, so it gains a factor and no bound |
| One budget in bytes | Not built. Two slow switches with large tables fill it, and the old bug is back |
| Two shares, for prompt and for slow switches | Chosen |

**Choice.** Each job leases its guessed size, and the lease grows with what the switch really lists. A switch that moves under 25,000 rules a second, the rate that the guarantees ask, moves to the share of the slow.
Time in the controller's own queues does not count against it. If that share is full and another switch waits for memory, the job is broken off by closing the connection, and waits among the slow. That costs a slow switch one false start.
A job that has outgrown its guess is broken off likewise, and comes back with a better one. Small jobs, such as most fills, may pass large ones.

**Result.** The same reboot on four shared cores: a change to all switches was installed after 23 s, and no controller stopped.

**Limit.** A switch that is not yet known to be slow holds prompt memory for half a second. So a large table can wait that long for each shareful of slow ones ahead of it.

## The settings

`chassis_resyncs` allows at least one resync for each driver, and one that takes over half a second no longer counts.
Slow switches have half of `chassis_resync_bytes`. Each half of each driver has room for one table of any size.
