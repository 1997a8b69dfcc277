# After a restore, a write that undid a lost one read as installed if its change also added something

Status: fixed

**Found by** the tester of the core.

**How it showed.** The backup had a port disabled, and the lost history had enabled it. A file with that port and a new network was `installed: true`, while a switch that was not adopted had the port's rules.

**Cause.** Only a change that altered nothing at all counted as a [possible repeat](revocation-installed-beside-lost-rules.md), and only altered resources as cut off.

**Fix.** In a new history, a write that leaves a resource as it was counts as cutting traffic off, unless that is a tenant or a switch.

**Test.** `HistoryOpeningTest.aWriteThatChangesNothingIsMarkedBesideOneThatAdds`.
