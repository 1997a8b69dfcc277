# A device that is taken off the bridge gets its port's packets while nobody can strike it out

Status: open

**Found by** the tester of the fixes for hypervisors.

**How it showed.** With the agent down, and controllers of 0.6.0 as in mid-upgrade, the device got 10 of 10. It does with no controller too. That crosses tenants only if the very same device goes to another guest meanwhile.

**Cause.** Its [feeder](replaced-tap-keeps-its-number.md) is bound to the device, and not to its port. Older controllers strike out the entry, but leave the rule for the feeder.

**Fix.** None was built, for lack of time. A `bundle_load` action could make that rule depend on the guest's own port, with nobody's help. Feeders stay, since taps are usually destroyed and their names used again.

**Test.** `PluggingTest.withNeitherAgentNorControllerADeviceThatLeavesTheBridgeIsFedNoMore`, which is expected to fail.
