# Once, a restarted switch's table differed from its earlier copy

Status: open

**Found by** a test on a busy machine.

**How it showed.** A restarted switch's table never equalled the copy that the test had taken before. Apart from that, `UpheavalsTest` once failed for no known cause. [The packet model](../packet-model.md) has since replaced it.

**Cause.** Not known. The copy may have lacked the agent's rules, which would be a fault of the test. `UpheavalsTest`'s failure on the kernel datapath [most likely](new-agent-forgets-next-hops.md) had a cause that is fixed.

**Fix.** None. In 96 more restarts, many in mid-fill, no switch stayed unfilled.

**Test.** None, since it has not been reproduced.
