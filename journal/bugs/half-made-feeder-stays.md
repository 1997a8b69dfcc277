# A feeder that an agent left half made stays for ever if the agent's files are lost

Status: fixed

**Found by** CI, in which `PluggingTest.aGuestKeepsItsPacketsWhenFeedersAreTurnedOff` failed once.

**How it showed.** A device `tern_NUMBER` stayed on the host after feeders were turned off. It was no port, so it passed no guest's packet. No release had this.

**Cause.** A [feeder](replaced-tap-keeps-its-number.md) is a device first and a port last. Between the two, only a note in the run folder told it from another bridge's.
An earlier test of that class kills the agent just after a guest has come up, and deletes its notes. The first guess, a race between the setting and the row in the failing test, was wrong.

**Fix.** The note is gone. The command that makes a feeder also puts it in a device group, whose number stands for the bridge. So no moment and no lost file leaves it without an owner.
A feeder is now also set up only once it has its filter, since the switch may still have a row of that name.

**Cost.** One run of `ip link show` in each turn that finds a feeder with no row.

**Test.** `PluggingTest.anAgentWithNoNotesRemovesAHalfMadeFeederButNotAnotherBridges`, which fails without the fix.
