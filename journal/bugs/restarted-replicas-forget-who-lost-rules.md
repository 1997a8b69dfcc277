# A lost change reads as installed after its tenant has left the switch and both replicas have restarted

Status: fixed

**Found by** the tester of the fixes of confirmations.

**How it showed.** A switch was empty, and refused rules. Its tenant's port was moved away, and the tenant's older change read as not installed. Then both chassis replicas restarted. The change read as installed, and as not installed again when the port came back. The switch had none of that tenant's rules meanwhile, and needed none.

**Cause.** A replica that loads after the leaving does not know that the tenant was there. It reports only that some tenant's changes may be lacking.

**Fix.** An input controller keeps the stays of the tenants that it knew to have lost rules, until the switch has confirmed the group that the replica loaded. To hold every tenant's older changes for such a report would be wrong for all the others.
A member that had started since the leaving never knew of the loss, and called the change installed. So from level 9 on, the member on duty logs those stays as `LostRules`, and ends the record once a replica vouches for the table. The log's departures cannot stand in, since they also name tenants that came to the wrong table and lost nothing.
The test for that found a second fault, at every member: the changes between the leaving and the restart were held too, though they had been called installed. Only the tenant's own stays now count.

The record only adds names to a table that a replica calls wrong. To let it accuse a switch by itself, every repair would have to be logged before the next `installed`, or a switch that died just after its repair would take changes back.

**Limit.** The record follows the finding by a quarter of a second, for 256 switches at a time.

**Test.** `InstallsTest.norByARestartOfTheReplicasAfterThat`, and `DutiesTest.aMemberThatStartsAfterATenantHasLeftAWrongTableKnowsThatItLostRules`, which fails without either part.
