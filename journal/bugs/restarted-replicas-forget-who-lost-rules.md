# A lost change reads as installed after its tenant has left the switch and both replicas have restarted

Status: open, and narrowed

**Found by** the tester of the fixes of confirmations.

**How it showed.** A switch was empty, and refused rules. Its tenant's port was moved away, and the tenant's older change read as not installed. Then both chassis replicas restarted. The change read as installed, and as not installed again when the port came back. The switch had none of that tenant's rules meanwhile, and needed none.

**Cause.** A replica that loads after the leaving does not know that the tenant was there. It reports only that some tenant's changes may be lacking.

**Fix.** An input controller keeps the stays of the tenants that it knew to have lost rules, until the switch has confirmed the group that the replica loaded. To hold every tenant's older changes for such a report would be wrong for all the others.
A member that has started since the leaving never knew of the loss, and calls the change installed. The promise covers only what is known, and the switch needs none of those rules. The log's departures cannot stand in, since they also name tenants that came to the wrong table and lost nothing.

**Test.** `InstallsTest.norByARestartOfTheReplicasAfterThat`.
