# Tenants were moved back to a gateway that had no uplink

Status: fixed

**Found by** the tester of clients.

**How it showed.** An uplink lost its link, and its tenants failed over. The operator took the dead NIC out of the bridge. 10 s later they were back on that gateway,
nothing got out, and the status was clean.

**Cause.** The agent complained only of uplinks that were there.

**Fix.** It also reports one that its rules need and its bridge lacks, and remembers either kind until it works again. The status shows a missing one only while
the rules need it, since nobody may want it any more.

**Test.** `WayOutTest.aGatewayWithNoUplinkIsReplaced`, and `UplinksTest`.

**Cost.** A boot clears that memory. Tenants then return once, and leave again after a second or two.
