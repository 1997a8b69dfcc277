# Guests lose packets for a moment when a busy switch is taken over from 0.3.0

Status: open

**Found by** an upgrade of real hypervisors under load.

**How it showed.** About 90 ms of packets were lost, in 2 runs of 2. No connection was cut. With the agents paused, guests stayed dark until they resumed.
An upgrade from 0.4.0 lost nothing.

**Cause.** A takeover writes the map of interfaces only if the switch has older rules. A busy switch is first claimed, which raises its rules version and changes no rule.

**Fix.** Not merged. `MapWatch.seed` can go by the table that it replaces, and not by its version: it seeds if table 0 has marked rules and none that asks the agent's table.
That lost nothing in one run. But it would then look at every resync, and a wrong seed gives a guest another's packets, so it needs a trial first.

**Test.** `MapWatchTest.aClaimedSwitchIsGivenItsMapLikeOneThatWasNotClaimed`, which is expected to fail. It looks at the map, and counts no packets.
