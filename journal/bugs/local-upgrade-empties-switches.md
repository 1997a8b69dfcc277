# `tern upgrade` emptied every switch of a local cluster

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** Coming from 0.3.0, each Open vSwitch had no rules for 1.5 to 3 s.

**Cause.** Every switch whose command differed was restarted, only to get the new agent.

**Fix.** A running Open vSwitch is attached again, before and after the takeover, as on a hypervisor. Its new agent ends with it. A simulated switch
is itself a program of the release, and still restarts, as does a paused one.

**Test.** `UpgradeOfRealSwitchTest`, which failed without the fix.
