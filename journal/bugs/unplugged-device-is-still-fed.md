# A device that is taken off the bridge gets its port's packets while nobody can strike it out

Status: fixed

**Found by** the tester of the fixes for hypervisors.

**How it showed.** With the agent down, and controllers of 0.6.0 as in mid-upgrade, the device got 10 of 10. It does with no controller too. That crosses tenants only if the very same device goes to another guest meanwhile.

**Cause.** Its [feeder](replaced-tap-keeps-its-number.md) is bound to the device, and not to its port. Older controllers strike out the entry, but leave the rule for the feeder.

**Fix.** The rule for the feeder asks the switch itself, by `bundle_load`, whether the guest's own port is there and has a link. If not, it sends to a number that no port can have.
It is one rule as before, which controllers of any release leave alone.

The switch knows that port by its number. So if another device is plugged in at that very number while nobody runs, the former is fed again. That is [a namesake's case](namesake-gets-old-labels-traffic.md).

**Cost.** Two more actions when a flow is first seen. The datapath's cached flows are the same.

**Test.** `PluggingTest.withNeitherAgentNorControllerADeviceThatLeavesTheBridgeIsFedNoMore`, which fails without the fix.
