# A lost change reads as installed after its tenant has left the switch and both replicas have restarted

Status: open

**Found by** the tester of the fixes of confirmations.

**How it showed.** A switch was empty, and refused rules. Its tenant's port was moved away, and the tenant's older change read as not installed. Then both chassis replicas restarted. The change read as installed, and as not installed again when the port came back. The switch had none of that tenant's rules meanwhile, and needed none.

**Cause.** A replica that loads after the leaving does not know that the tenant was there. It reports only that some tenant's changes may be lacking.

**Fix.** None was built, for lack of time. To hold every tenant's older changes for such a report would be wrong for all the others. The input controllers would have to save who lost rules.

**Test.** `InstallsTest.norByARestartOfTheReplicasAfterThat`, which is expected to fail.
