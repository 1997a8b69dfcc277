# In an overload, a controller that had room took 4.5 s to refuse

Status: fixed

**Found by** `OverloadTest`, which failed once in CI with 4.506 s at p99. It wants 1 s.

**How it showed.** At 6,000 changes a second, one input controller refused nearly all the excess. Ten seconds in, the other two refused 305 changes of the three heaviest tenants after 4.5 s, as "behind other work".
That was one run of two, on eight cores. The CI's own record was not kept, so it is likely, and not certain, that it had this cause.

**Cause.** Each controller judges for itself whether there is an overload, and only by its room. One that has begun to refuse allows a shorter backlog, so the others go on finding room.
They told the changes that waited for the [bulk lane](bulk-lane-outruns-admission.md) to stay, though those go one at a time and came faster than that. [An earlier fix](overload-refusals-come-late.md) had covered only a controller that had itself run out of room.

**Fix.** If over 256 of the operators' changes to one tenant wait for the bulk lane, the controller counts that as an overload. A tenant's own tokens cannot cause one in this way.
At 6,000 changes a second, one of four runs still had 308 refusals after 4.1 s. Those changes had been told to stay before any controller had refused one, and before a line had reached 256, so the stated 4.5 s applied to them. At the test's 20,000 a second the line is that long sooner.

The first guess was that an overload which begins with a stall leaves many changes that were told to stay, and that newer ones then pass them until they expire. The model showed 4,199 such late refusals. Four runs on a real cluster that were meant to show it
had no wait that ran out; one starved run of the test had 117. That is fixed too: in an overload, the changes that were told to stay go first. Modest tenants still pass them, and so does one change at a time of any other.

Telling the other controllers of an overload through the log was not built. One controller's own trouble would then have made all of them refuse.

**Test.** `LargeChangesTest.anOperatorsFloodThatWaitsForTheBulkLaneIsAnOverload` and `changesThatWereToldToStayAreNotStarvedByTheFloodBehindThem`. `OverloadTest` keeps its limits. CI now runs it alone, since on ten cores it fails now and then only because its processes starve.

**Cost.** An operator who has over 256 changes waiting for one tenant, while that tenant's large changes are late, gets 429s after 0.7 s where some would have been saved after up to 4.5 s. So [could other tenants](lane-flood-refuses-other-large-tenants.md), until 0.6.0.
