# Long after a restore, one dead switch can hold up every tenant's revocations

Status: fixed

**Found by** the tester of the core.

**How it showed** Every switch had confirmed a restore. Later an input controller returned with an empty disk, while a switch that carried nothing was dead and had its record edited. At that member, a tenant on another switch disabled a port, and got `installed: false` after 12 s, though its own switch had the change.
The same came of a hypervisor that was registered before it booted, and of a dead switch when both of its chassis controllers restarted. The change itself is not delayed.

**Cause** By the code, a member that recalls no installed group starts by distrusting the switches. `Tiers.returned` then suspects any unreadable switch that lacks a change to itself, and that suspicion keeps the distrust on.

**Fix** Such a member gets the same reports from a switch that [was registered again and holds lost rules](switch-registered-again-holds-lost-rules.md), so it cannot drop the suspicion by itself. It now asks the others, once.
A peer that is ready, hears every shard and trusts the same history ends the doubt with which the member started, and no doubt that arose later. The log could have recorded the same, at the cost of a command and a section of the image.

A member also no longer writes its `installed` file while it distrusts the switches. A restart had taken that file as proof.

**Test** `InstallsTest.aDeadSwitchThatWasEditedLongAfterARestoreHoldsUpNoOtherTenant`, which now gives the member a peer's word.
