# Sound gateways and members were saved as down on one replica's or one tier's word

Status: fixed

**Found by** the tester of reach and healing, and the tester of the operator's tools.

**How it showed.** One replica was cut from its switches, and its twin from the leader. Every change was installed, yet two of six gateways or members were saved as down. The same happened when a new tier could not dial one switch, and when a connected switch refused another tenant's rule.

**Cause.** Failovers, down members and the ends of migrations read the status's list of lagging switches as "nobody reaches it". That list names a switch if any tier has any trouble with it.

**Fix.** `AbsenceJudge` gives one verdict over all tiers: reached, away or unknown. `wait=reachable` and those three duties use it, and unknown changes nothing. A switch that answers counts as lost only if its table is wrong and cannot be repaired.
Silence takes up to 2.2 s to prove that a switch is away, so the duties' own second runs beside that, and not after it. A follower steps in if the leader misses a chassis controller that it hears, since the leader's verdict may then stay unknown. A replica of 0.5.0 tells no contact, and the duties judge its word as before.

**Cost.** A gateway that hangs, unlike one that closes its connections, fails over later. In four cuts of a zone it took 1.7 to 2.0 s, against 1.1 to 2.0 s before. A large read or write that was under way adds its allowance.

**Test.** `GatewayHealthTest.aListedGatewayMovesOnlyOnceItIsKnownToBeAwayAndThenAtOnce` and `aGatewayThatRefusesABundleServesUnlessItsTableIsWrong`.
