# On the kernel datapath, a TCP connection stalls when its port becomes filtered, if it had fragments before

Status: open

**Found by** the packet model.

**How it showed.** An unfiltered port sent one TCP segment in fragments, which TCP stacks avoid. The port was then made filtered, with rules that allowed the connection. Its next segment was dropped.

**Cause.** An unfiltered port's fragments are not tracked, unless the other end is a filtered port. The kernel's tracker so misses a part of the sequence, and calls all later segments invalid.
That does no harm while the port is unfiltered. The user-space tracker catches up.

**Why it stays.** No fix was built. To track those fragments would put an unfiltered port under the tracker's limits on fragments. To turn off the check of sequence numbers would weaken every zone of the host.

**Test.** None of its own. On the kernel datapath the packet model ends such a conversation, unless it has `-Dtern.known.faults=true`.
