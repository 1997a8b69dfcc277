# Public addresses and gateways changed with no revision, event, diff or audit entry

Status: fixed

**Found by** the testers of recorded requests, of storage and of clients.

**How it showed** A failover changed `gateway_switch`, and a replaced external network changed tenants' addresses, under the same revisions.
So did `migrated_from` and `by_number`. A copy that followed the events stayed wrong.

**Cause** What a change reaches through a parent was rebuilt with its old revision, and only a new revision makes an event.

**Fix** From feature level 6, `Revisions.settle` compares what each such resource reads as, before and after. It gets the new revision
exactly if that differs, so a seat or a tunnel address alone makes none.

**Test** `RevisionsTest`, which checks this as a property of random changes. It fails without the fix.

**Cost** A failover's event names all that it moves, and a tenant's conditional write of a router or floating IP gets a 412 after one.
