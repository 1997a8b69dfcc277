# A certificate on a read-only mount raised a lasting alarm

Status: fixed

**Found by** a search through the faults that other operators report.

**How it showed.** A sound switch was listed in `tern status` for ever.

**Cause.** Open vSwitch reloads its pair only if both files change at once, so the agent set the times of both, also whenever it started.

**Fix.** A changed path counts as a change too. The agent adds or removes a `./` in both paths in the database, and writes to neither file. So a mounted secret can be renewed as well.

**Test.** `UpkeepTest.aCertificateOnAReadOnlyMountMayComeLateAndBeRenewed`, which fails without the fix.
