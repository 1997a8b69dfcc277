# Guests lost packets for a moment when a busy switch was taken over from 0.3.0

Status: fixed

**Found by** an upgrade of real hypervisors under load.

**How it showed.** About 90 ms of packets were lost, in 2 runs of 2. No connection was cut. With the agents paused, guests stayed dark until they resumed.
An upgrade from 0.4.0 lost nothing.

**Cause.** A takeover wrote the map of interfaces only if the switch had older rules. A busy switch is first claimed, which raises its rules version and changes no rule.

**Fix.** `MapWatch.seed` goes by the table that it replaces. It now looks at every resync, and a wrong seed would give a guest another's packets. So it writes
nothing if any rule of table 0 uses the map, and counts only rules of the shape that 0.3.0 gave a seat. An interface then gets only the port that it had already.

**Test.** `MapWatchTest`, and the stories `upgrade` and `upgrade_killed` of `testing/hypervisor/stories.py`, which count packets on four busy switches.

**Wrong lead.** The story's first form lost some datagrams between switches, while JVMs started on its three cores and before any takeover.
The dummy wires hold only 100 packets. The switches now run at a higher priority, and the story sends less often.
