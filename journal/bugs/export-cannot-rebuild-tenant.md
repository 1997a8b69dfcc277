# An export of a legal state could not make its tenant again

Status: fixed

**Found by** the tester of clients.

**How it showed** A tenant's quota was below its use, or a floating IP's router had lost its way out. Once the tenant was deleted,
`tern apply --overwrite` of its export was refused. The refusal named the cause, and nothing was lost.

**Cause** Both states may be kept, but not made.

**Fix** From feature level 6, a quota does not hold for the change that creates its tenant. A floating IP needs no way out if a `put` makes it with
its `ip` and a `revision`, or with its `ip` in the change that makes a deleted tenant again. Any other file that forgets the router's external network is
still refused, since accepting it would leave an address dark with no word.

That left an export that goes in parts. `StartingQuotas` makes its new tenant with a quota that just fits, and sets the real one last. And `--overwrite` gives such a floating IP
a revision that is never stale, in place of none. That also brings back one that was deleted alone, which the next tester of clients found to be refused.

Exempting from quotas whatever an operator writes with a `revision` was rejected: a service that copies what it has read would pass them unawares.
The read-only `gateway_switch` was considered as the sign of an export, but a tenant's own export lacks it.

**Test** `RebuildFromExportTest`, and `ClientCommandsTest.aLargeExportRebuildsATenantThatIsOverItsQuotaAndHasLostItsWayOut`, which fails without the fix.

The first version lowered a quota only if it was just what the file needed. A tester of it mended the file between two runs, and the higher quota stayed. Its `--diff` showed that one too.
`aTenantEndsWithItsOwnQuotaThoughTheFileWasMendedHalfway` tries that.

**Cost** If such an `apply` stops halfway, it says that the tenant has a higher quota until it is run again. The rerun ends with the file's quota, also if someone has raised it meanwhile.
