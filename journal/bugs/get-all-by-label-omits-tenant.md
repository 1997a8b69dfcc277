# `get all -l` left out a tenant that had the label

Status: fixed

**Found by** the tester of the clients.

**How it showed.** Its export could not be applied where the tenant was gone.

**Cause.** With a label, tenants were never listed.

**Fix.** Those with the label are.

**Test.** `ProceduresTest.everythingWithALabelIncludesATenantThatHasIt`, which fails without the fix.
