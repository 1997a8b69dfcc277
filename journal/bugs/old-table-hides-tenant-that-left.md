# A tenant's leaving counted as installed while its switch was known to have an old table back

Status: fixed

**Found by** the tester of the core, by reading the code.

**How it showed.** In simulation, a table from before a tenant's last port was deleted was put back, as `ovs-ctl restart` can, and the switch then fell silent. The deletion still read as installed.

**Cause.** A wrong table spoiled only the changes of the tenants that the switch should carry now.

**Fix.** It also spoils those of the last 64 tenants to have left, if they left after the version that the switch now shows. A replica knows only the leavings that it has computed itself.

**Test.** `WhoseWordCountsTest.aTenantsLeavingIsNotInstalledWhileAnOldTableIsBack`, which failed without the fix.
