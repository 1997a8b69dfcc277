# A guest that alone answered for a shared address stayed dark for 4 s after its switch had been away

Status: fixed

**Found by** putting back a test's limit of 3 s, which had become a minute when [agents began to ask the guests](rejoined-port-never-stands-by.md).

**How it showed.** A guest announced the address while its switch had no rules. It then stood by until the former owner's guest had been found silent.

**Cause.** The first claim that the port heard ended the memory of its absence, before its guest had been asked.

**Fix.** An absence counts until the guest has been asked. If it answers, and the owner's has not, it gets the packets too while that is settled.

**Test.** `SharersTest.aPortWhoseSwitchWasAwayGetsThePacketsAsSoonAsOnlyItsGuestHasAnswered` failed without it. `AgentMemoryTest.aPortGetsAnAddressThatItAnnouncedWhileItsSwitchHadNoRules` has its 3 s again.

**Cost.** If both guests keep the address, the one that stands by gets copies for about a second after its switch has restarted.
