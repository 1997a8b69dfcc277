# A guest that had answered for a shared address stayed dark until the owner's next claim

Status: fixed

**Found by** tracing `AgentMemoryTest.aPortGetsAnAddressThatItAnnouncedWhileItsSwitchHadNoRules`, which had [failed once on the kernel datapath](../open-faults.md#the-suite-on-the-kernel-datapath).

**How it showed.** After its switch's restart the guest got the address's packets, and then none for up to a second, though it had answered the agent's probe within milliseconds.
That was so in both datapaths. On starved cores, one try of the test's under emulation took 4.2 s. A try that begins in the gap and takes that long uses up the test's 3 s.
The failure itself did not come again in eleven traced runs. It did come in one run with the fix, under emulation on starved cores, and had [another cause](old-silence-darkens-a-new-holder.md) when it was traced.

**Cause.** The first claim that a port heard after its absence made it stand by, and had its guest asked. The answer was only noted, and counted at the next claim.

**Fix.** The agent weighs the last claim again when the answer comes. The port still stands by for the probe's round trip.

**Test.** `SharersTest.aPortWhoseSwitchWasAwayGetsThePacketsAsSoonAsOnlyItsGuestHasAnswered` now demands the packets one claim earlier, and failed without it. The system test is unchanged.
