# A compute token could read any tenant's balancers

Status: fixed

**Found by** the tester of heavy use and access.

**How it showed** A dry run that unbound a member had the whole balancer in `also_changed`.

**Cause** Only the event feed knew that such a token sees no more than the names of what is not a port.

**Fix** `Access.seesFieldsOf` says so, for both. Its dry runs now have only ports, and no counts of rules. Bare names in `also_changed` were tried, and broke the OpenAPI document. Errors give it only names, which events do too.

**Test** `TenantAccessTest` of the input controller.

**Cost** A compute token no longer gets `rules_added`, `rules_removed` and `switches`.
