# Tenants reached each other when a bridge's `fail_mode` was changed

Status: fixed

**Found by** the authors, who listed it as a limit.

**How it showed.** Open vSwitch replaced all rules by a learning switch, until the agent put the mode back.

**Cause.** `connmgr_set_fail_mode` does that to a bridge that has only listeners.

**Fix.** The learning switch is left nothing to do: `tern-attach` turns learning off with `flood_vlans`, and the agent gives each port the flag
`no-flood`. A listener of type `primary` would also avoid the flush. But by the source, that flushes the rules at the upgrade, and at the end of each
`ovs-ctl restart`.

**Test.** `BindingTest.aBridgeThatHasLostItsFailModePassesNothing`, which failed without the fix.

**Cost.** One short local connection for each plugging, after the map is written. The bridge must allow OpenFlow 1.0, which alone has that flag.
