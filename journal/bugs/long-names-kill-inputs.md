# One change to a tenant with very long names ends the input controllers

Status: fixed

**Found by** the tester of the core.

**How it showed.** A tenant made 120,000 ports whose names took 1,450 bytes each, and moved their subnet. An input controller with a heap of 1 GB ran out of memory, and again when it replayed its log. With 2 GB the event was one answer of 180 MB.

**Cause.** A change's history, audit entry and event name each resource that it reaches. Their number was limited, and each name's letters, but not their bytes together.

**Fix.** From level 8, a tenant's names may take 50 million bytes, each with the tenant's own. That is what names in ASCII can come to. A new resource past that gets a 413. Limiting the change instead would have left such a tenant impossible to delete, and dropping a long entry from the history would have let a tenant make gaps in the audit trail.

The tester of this fix then deleted five such tenants in one change, with the same end. So a change that reaches that much in several tenants gets a 413 too. A failover is never refused, and was not tried with such names.

**Cost.** A tenant that is already past the limit can add nothing, and still needs the larger heap for a change that reaches all its ports.

**Test.** `NameRoomTest`.
