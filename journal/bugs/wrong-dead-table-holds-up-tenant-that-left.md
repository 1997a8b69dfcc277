# A dead switch with a wrong table held up every change of a tenant that had left it

Status: fixed

**Found by** the tester of the record.

**How it showed.** A switch was found empty, and died unfilled. Both its chassis replicas restarted, and the tenant was moved off. Its new ports elsewhere then never read as installed.

**Cause.** An input controller remembers a wrong table with the tenants that it carried. Only the replicas that had found it wrong kept that list up to date.

**Fix.** Once they are gone, a later replica's lacks say when each tenant left. Changes after that pass, unless they take access away or may be repeats.
At first only the latest replica's word was kept, and a tester saw such a change read as not installed again after the next restart. So it did [after a return](return-to-a-wrong-table-unconfirms-changes.md), which has the present fix.

**Test.** `InstallsTest.aWrongTableWhoseAccuserIsGoneHoldsUpNoLaterChangeOfATenantThatHasLeft`.
