# A tenant could not put a port back from its export if the port had had limits

Status: fixed

**Found by** the tester of clients.

**How it showed** `apply --overwrite` refused the whole file: only operators may set `limits`. The same held for `locked`.

**Cause** A tenant may write back only the values that the port has, and a new port has none.

**Fix** From level 8, a tenant's write of an earlier read leaves them out if the port has none now. `--overwrite` still marks such a port as read, which a first try forgot. Raising or lifting a limit stays a 403.

**Test** `TenantAccessTest` of the state machine, and `ApplyCommandTest`.

**Cost** None.
