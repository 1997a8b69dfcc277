# A new agent made its gateway ask for every next hop again

Status: fixed

**Found by** reading, in search of why `UpheavalsTest` had failed on a busy machine and under emulation.

**How it showed.** Most likely as the failure of `UpheavalsTest` on the kernel datapath: just after a gateway's agent had restarted, a reply came out a batch late. With the fix that step passes. The agent deleted the rules that its predecessor had learned. Packets then waited for the answer, but only 16 of them, for half a second.

**Cause.** A rule that the agent did not know would never have been checked again.

**Fix.** It adopts them, and asks for each by broadcast within 2 s.

**Test.** `NextHopsTest`.
