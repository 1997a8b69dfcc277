# A restart of the master's switch left a shared address dark

Status: fixed

**Found by** the tester of clients, with stock keepalived.

**How it showed.** The backup took over while the master's switch was down, and then stepped back in silence. The master got nothing from then on.

**Cause.** An owner whose agent had been away yielded to a later claim, taking it for a failover that it had missed.

**Fix.** That exception is gone. An owner yields only to an announcement that it hears, or to a claim that crossed its own.

**Test.** `SharersTest.anOwnerKeepsItsPacketsAfterAnAnnouncementThatCameWhileItsSwitchWasAway`.

**Cost.** After a real failover that its agent missed, the former owner got copies, until [agents asked the guests](rejoined-port-never-stands-by.md).
