# After the chassis controllers had restarted, a switch's status named the wrong changes and tenants

Status: fixed

**Found by** the tester of the logical and chassis layers.

**How it showed.** A deletion waited for a dead switch, but its status named no tenant, and listed changes that it had confirmed long before. Under load it counted 921 changes where 8 waited.

**Cause.** `LagRoutes` had its own idea of what waits: it knew nothing of tenants that had left the switch, or of a datapath that was registered again, and began at group 0.

**Fix.** It asks `Shortfalls`, which uses the same test as the waits, and begins after the group that every switch has confirmed. A tester of the fixes found that a switch of which no chassis controller is heard still forgot the tenants that had left it; it now takes them from the log's record of departures.

**Test.** `DutiesTest.aSwitchsStatusNamesJustWhatWaitsForItAfterTheChassisControllersHaveRestarted` and `aSwitchOfWhichNothingIsHeardLacksTheDeletionOfItsTenantsLastPort`, which failed without the fix.
