# After a restore, a revocation read as installed while a switch that was registered again held lost rules

Status: fixed

**Found by** the tester of the core.

**How it showed.** hv-1 had joined after the backup. It was registered again, and not adopted. The deletion of a port whose rules it held was `installed: true`.

**Cause.** A new switch lacks no group from before its registration, which [passed for a confirmation](revocation-installed-beside-lost-rules.md) of the new history.

**Fix.** A switch that has not confirmed its registration also holds such changes up: always if it has another cluster's rules, and, if it cannot be read, for as long as others do.
One that is registered later and cannot be read is taken for new. Otherwise every hypervisor that is registered before it boots would hold up all tenants' revocations, years after a restore.

**Test.** `InstallsTest.soMayOneThatIsRegisteredAgain`.
