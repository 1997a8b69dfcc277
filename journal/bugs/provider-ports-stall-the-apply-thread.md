# With a zone down, one change of provider ports held the apply thread for over 10 s

Status: fixed

**Found by** a tester of the limits, in 0.8.0.

**How it showed.** Of 3,999 switches, 1,333 were dead, and a tenant had deleted its provider ports on them. It then made 20,000 ports, and another tenant's change took 17 to 23 s.

**Cause.** Released addresses were kept by datapath, so each look-up went through every switch that owed a release. Those had been a few gateways, and could now be all hypervisors.

**Fix.** `UnconfirmedReleases` keeps them in the order of their values, at every level. The other tenant's change then took 3.3 s, on four crowded cores. [The design](../segment-owners.md#what-it-costs) has the state machine's own times.

**Test.** `WorkOfAChangeTest.providerPortsBesideManySwitchesThatOweTheirReleases`.
