# After exit 5, the same command said "installed", though the switch still had the pruned port

Status: fixed

**Found by** the tester of the clients.

**How it showed.** `apply --prune --wait` took a port off a paused switch, and exited with 5. The rerun changed nothing, and exited with 0.

**Cause.** A change waits for the switches that carry its tenant before or after it, and by the rerun the tenant had left that switch.

**Fix.** A write that changes nothing also waits for the switches that have yet to confirm its tenant's leaving. Other changes do not, so a tenant that has moved off a dead switch is not held up by it. A repeated write of a switch itself has [its own fix](repeated-switch-write-says-installed.md).

**Test.** `InstallsTest.aWriteThatChangesNothingWaitsForTheSwitchesThatItsTenantIsStillLeaving`, which failed without the fix.

**Cost.** Applying an unchanged file with `--wait` now times out while such a switch is dead and not forgotten.
