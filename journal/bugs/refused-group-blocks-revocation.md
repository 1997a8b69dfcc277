# One project's oversized group kept another's revocation from Tern

Status: fixed

**Found by** the tester of the Neutron driver.

**How it showed.** On a shared network at the tenant's limit of rules, a revoked ping passed 40 s later.

**Cause.** Tern names the first operation of a change for a limit of the whole tenant. The driver believed that, and dropped the revocation. It could as well have disabled a running port.

**Fix.** The driver takes such a refusal to blame nobody. It halves the change until one resource is left, with what that names. Among those it gives up what adds the most, and groups first. The halves go within one pass: putting them off with marks can go round for ever, since a subnet's mark reaches its ports again.

**Cost.** A pass has one more short transaction.

**Test.** `test_consistency`: `test_a_group_over_the_tenants_limit_holds_up_no_revocation_and_shuts_no_port`.
