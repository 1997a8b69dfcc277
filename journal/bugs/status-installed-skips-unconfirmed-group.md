# The status's `installed` passed a group that a switch had not confirmed

Status: fixed

**Found by** the tester of the logical and chassis layers. The tester who records clients' requests found it too.

**How it showed.** A change waited for a dead switch, which was then deleted and put again. The group still waited for it, but the status said that every switch had confirmed the group.

**Cause.** The status's figure left out datapaths that were registered again, whose earlier lacks no report lists.

**Fix.** It stands still until each such switch has confirmed its registration, as the waits do.

**Test.** `InstallsTest.theStatusDoesNotPassGroupsThatAnHeirMayLack`, which failed without the fix.
