# `apply --in-parts` gave one port the address that a later one named

Status: fixed

**Found by** the tester of the clients.

**How it showed** The command stopped halfway, and so did each rerun. The same file with fewer ports went through.

**Cause** One change allocates after all that is named. `Parts` kept the file's order within a kind.

**Fix** Within a tenant and kind, what names its address goes first, and then what names its `ofport`. Tenants still go in turn, and routers before floating IPs. So a file that names only
some outside addresses or ofports can [still meet this refusal](parts-give-away-outside-address.md). An export names them all.

**Test** `ApplyCommandTest.noPartIsGivenAnAddressThatALaterOneNames`, which fails without the fix.
