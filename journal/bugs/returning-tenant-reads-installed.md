# A lost change read as installed when its tenant came back to the empty switch

Status: fixed

**Found by** the tester of the fixes of confirmations.

**How it showed.** A switch lost its table. A tenant's port was moved off it and back. The tenant's lost change read as installed, if both chassis replicas had restarted in between, or if 512 other stays ended there afterwards.

**Cause.** New with [arrivals](visit-to-a-wrong-table-unconfirms-changes.md), and never released. An unconfirmed leaving keeps a tenant from counting as a newcomer. But a restart, or too many stays, leaves it known only as some tenant's.

**Fix.** Such an entry counts against every later arrival.

**Test.** `InstallsTest.aLeavingThatIsKnownOnlyAsSomeTenantsMakesNoNewcomer`.
