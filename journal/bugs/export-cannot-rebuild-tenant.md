# An export of a legal state cannot make its tenant again

Status: open

**Found by** the tester of clients.

**How it showed** A tenant's quota was below its use, or a floating IP's router had lost its way out. Once the tenant was deleted,
`tern apply --overwrite` of its export was refused. The refusal names the cause, and nothing is lost.

**Cause** Both states may be kept, but not made.

**Fix** In part, from feature level 6. A quota does not hold for the change that creates its tenant. A floating IP needs no way out if a `put` makes it with
its `ip` and a `revision`, or with its `ip` in the change that makes a deleted tenant again. Any other file that forgets the router's external network is
still refused, since accepting it would leave an address dark with no word.

What remains is an export of over 8 MiB, which goes in parts: its later parts meet the quota, and with `--overwrite` they also lack any sign of being an export.
Lift the quota, or take the `port` out of the floating IP. The read-only `gateway_switch` was considered as such a sign, but a tenant's own export lacks it.

**Test** `RebuildFromExportTest`. Three of its tests fail without the fix, and `inPartsWithoutItsRevisions` is expected to fail.
