# A change that moved many ports got 503 for as long as other tenants moved theirs

Status: fixed

**Found by** a short audit on five cores.

**How it showed.** One change of 144 ports got seven 503s in a row, from all three input controllers, and took 11.3 s. It began before any fault, and other changes were saved meanwhile.
An earlier audit had seen 503s for 17 s after the leader's death, and elections were blamed. Its evidence is lost, and the audit did not record why a 503 came. It does now.

**Cause.** A moved port takes its ofport along, unless another tenant has lately released that number there. One change could pass over only 16 such numbers. It then took the next, and was refused as `unsettled`
if the switch had yet to confirm the release. Each retry met newer releases.

**Fix.** From feature level 6 each choice of an ofport may pass over 16. So a resting number is never taken along.

**Test.** `NumberReuseTest.aChangeThatMovesManyPortsWaitsForNoSwitch`, which failed without the fix. Five later audits held the bound.
