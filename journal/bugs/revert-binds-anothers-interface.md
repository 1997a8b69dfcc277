# A tenant's revert could bind an interface id that had been another tenant's

Status: fixed

**Found by** the author of reverts, in 0.8.0.

**How it showed.** A tenant deleted its port. An operator gave the id to another tenant's port, and deleted that. The first tenant's revert bound the id again.

**Cause.** The search read only the tenant's own ports.

**Fix.** For a tenant's revert it reads all tenants' ports, back to the deletion. A leap on the way gives a 410.

**Test.** `RevertPlanTest.aTenantTakesNoInterfaceThatHasBeenAnothers`, and `RevertModelTest`.
