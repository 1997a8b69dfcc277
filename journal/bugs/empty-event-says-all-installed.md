# A tenant's event said that everything was installed, while its own change was not

Status: fixed

**Found by** the testers of the record and of the clients.

**How it showed** An operator's change touched a tenant and altered only others. The tenant got `{"installed": true, "ops": []}`, which the manual reserves for "all groups through this one are installed".

**Cause** The feed picked changes by their reach, and the printer then filtered every step away.

**Fix** A tenant's feed wants a change only if one of its steps is that tenant's. A second event that an older cursor owes for such a change is dropped.

**Test** `TrueAnswersTest.aTenantGetsNoEventOfAChangeThatAltersOnlyOthers`, which failed without the fix.
