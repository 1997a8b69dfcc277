# After a restore, an external network's deletion read as installed while its gateway held lost rules

Status: fixed

**Found by** the tester of the core.

**How it showed.** A lost router had used the network, and the gateway was not adopted yet.

**Cause.** [Revocations](revocation-installed-beside-lost-rules.md) were marked by tenant, and this change reaches none.

**Fix.** It is marked under the system's tenant, which counts for a change that names no other.

**Test.** `NewHistoryTest.whileASwitchIsAwayNoLagCountsTheSkippedNumbersAndRevocationsWait`.
