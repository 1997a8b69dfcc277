# After a handover, a chassis replica could be deaf to edits by hand on one switch

Status: fixed

**Found by** the audit at full size, with seed 8402. The tester of the core then showed it with six simulated switches, and read the same cause.

**How it showed.** Three of one switch's edits were neither repaired nor listed in the status within 2 s. One came while its shard was moving and the leader was paused, and two while a zone was dead. They lasted 3.5, 3.1 and 6.4 s, each until a later edit replaced the table. The other promises held, also that of `installed`. Seeds 7401 and 8401 had passed, on earlier code.

**Cause.** A switch pauses a flow monitor that has 128 KiB to read, and `EditDetector` ignored every notice from then until the switch said that it had resumed. A replica stops its monitor when its twin takes over, which is also when a large repair can pause it.
The simulated switch forgets a pause with its monitor, and never tells of its end. So that connection's later monitors were ignored too, until the next pause. In the audit, both replicas heard again right after an edit that restored a whole table, which is large enough for one.
With a raw controller that stopped a paused monitor, the simulated switch left out the word in 10 of 10 tries. Open vSwitch 3.1 sent it, since it pauses the connection and not the monitor. So no real switch is known to show this. The audit kept no messages, so that this happened there is inferred.
The first guess was a gap in the handover itself, as in [a kindred bug](edit-in-takeover-goes-unreported.md).

**Fix.** A notice in a pause is no longer ignored. It counts as a missed edit, so the table is checked, and listed until it has been. To end the pause at the next monitor's start would take the parts of a twin's bundle that Open vSwitch still reports for edits.
The simulated switch and the audit are unchanged.

**Test.** `WrongSwitchTest.aMonitorThatWasStoppedInAPauseDoesNotDeafenTheNext`, which fails without the fix for each of its seven edits.
