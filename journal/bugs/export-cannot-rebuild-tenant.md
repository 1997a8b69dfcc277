# An export of a legal state cannot make its tenant again

Status: open

**Found by** the tester of clients.

**How it showed** A tenant's quota was below its use, or a floating IP's router had lost its way out. Once the tenant was deleted,
`tern apply --overwrite` of its export was refused. The refusal names the cause, and nothing is lost.

**Cause** Both states may be kept, but not made.

**Fix** From feature level 6, a quota does not hold for the change that creates its tenant. That does not help an export that goes in parts.
The floating IP is still refused. The state machine cannot tell such an export from a file that forgot the router's external network, and accepting
that would leave an address dark with no word. Take the `port` out of the export, or give the router its external network.

**Test** `RebuildFromExportTest`. Its test of the quota fails without the fix, and that of the floating IP is expected to fail.
