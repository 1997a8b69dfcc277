# An export of 0.4.0 was refused if a port had a newly reserved MAC

Status: fixed

**Found by** the tester of [the fix that reserves them](port-takes-a-shared-address-mac.md), which caused it.

**How it showed** `tern apply` exited with 2 and saved nothing. About one in 964 random local MACs is such a one.

**Cause** A new port could not have such a MAC, whoever made it.

**Fix** From feature level 7, an operator's put with a `revision` may make such a port, as a backup does. The MAC is still refused if it ends in an address of the port's subnet or pairs, since two rules could then have one key.
With a subnet of 256 addresses, that is one in 16 million of those MACs. A tenant's own export is still refused.

**Test** `SharingMacsTest.anOperatorsExportBringsItAlongUnlessItStandsForAnAddressThatMayBeShared`, `ApplyCommandTest.aPortWithAReservedMacStaysSomethingThatWasRead`.
