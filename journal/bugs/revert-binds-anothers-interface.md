# A tenant's revert could bind an interface id that had been another tenant's

Status: fixed

**Found by** the author of reverts, in 0.8.0.

**How it showed.** A tenant deleted its port. An operator gave the id to another tenant's port, and deleted that. The first tenant's revert bound the id again.

**Cause.** The search read only the tenant's own ports.

**Fix.** It reads all tenants' ports, back to the deletion, and the port comes back unbound. A leap on the way gives a 410.

**Test.** `RevertPlanTest.aTenantTakesNoInterfaceThatHasBeenAnothers`, and `RevertModelTest`.

**A failed fix.** At first only a tenant's own revert looked. A tester then had an operator's revert bind a guest that was quarantined under another tenant (`norDoesAnOperatorsRevert`).
