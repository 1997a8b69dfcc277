# A gateway is not replaced for a fault beyond its uplink's live link

Status: open

**Found by** the review of 0.6.0's known bugs.

**How it showed.** By reading. Its tenants then have no way out.

**Cause.** Only the link was watched, and not whether the physical router answers.

**Fix.** In part. The agent asks that router every 2 s already, and forgets it after 30 s of silence. If three more questions bring no ARP answer from anybody there, it reports the uplink as out of service.
The tenants then leave, and the agent goes on asking from no address. It takes the report back once it hears the router.

A router that has never answered on this gateway is not missed, since an external network may have none. So a fault that came while the gateway had no tenants there goes unnoticed, and so does one behind the router.
A restart of the agent or of Open vSwitch forgets the report.

**Cost.** If the physical router itself is down for over half a minute, its tenants move once for nothing.

**Test.** `NextHopsTest.anUplinkIsReportedWhileARouterThatHadAnsweredIsSilent`, and on request `SilentRouterTest`. `NextHopsTest.anUplinkIsReportedIfItsRouterNeverAnswers` is expected to fail.
