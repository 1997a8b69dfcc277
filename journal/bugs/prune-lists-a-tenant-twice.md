# `apply --prune` failed if a tenant's name had a combining accent

Status: fixed

**Found by** the tester of clients.

**How it showed** Exit 1 with "there is no network café/b", for a file that plain `apply` took.

**Cause** A file's `tenant:` and `--tenant` were not composed as the cluster composes names. So the tenant was listed twice, and each delete was sent twice. `get ports --switch` compared that option as typed, too.

**Fix** Both are composed when they are read.

**Test** `ApplyCommandTest.pruningReadsATenantOnceHoweverItIsSpelt`. It fails without the fix.
