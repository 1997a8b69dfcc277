# A guest's silence before its switch's restart kept it from a shared address that it took meanwhile

Status: fixed

**Found by** tracing `AgentMemoryTest.aPortGetsAnAddressThatItAnnouncedWhileItsSwitchHadNoRules`, which had [failed on the kernel datapath](../open-faults.md#the-suite-on-the-kernel-datapath).

**How it showed.** Under emulation on starved cores, the new holder got no packet for 4.5 s after its switch was back. The trace had its guest as silent before it had been asked again.
In user space it was dark for 2.1 s, twice of twice, if its port had joined 4 s before the restart.

**Cause.** An agent asks a guest for 30 s after its port joins, or after the owner's claims have been late. What it had found outlasted the switch's absence.
So the first claim after that ended the memory of the absence, and the port had to wait until the owner's guest was found silent.

**Fix.** The agent forgets all answers and silences when it connects. The first guess was [another gap](holder-waits-for-the-next-claim.md), which was real, but the test failed again without it.

**Test.** `SharersTest.aGuestsSilenceBeforeItsSwitchWasAwayCountsNoLonger` failed without it. The case in user space then lost no packet. The system test is unchanged.
