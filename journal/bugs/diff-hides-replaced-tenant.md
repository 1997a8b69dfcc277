# `--diff` hid that a tenant would be deleted and made again

Status: fixed

**Found by** the tester of the clients, as a lead.

**How it showed.** A file deleted a tenant and put it again. `--diff` did not name the tenant, and with no ports said "Nothing would change". Applying it ended all of the tenant's tokens.

**Cause.** The diff compared fields before and after, and those were equal.

**Fix.** Whatever a file deletes and puts again shows as a delete and a creation.

**Test.** `ClientCommandsTest.aDiffShowsATenantThatIsDeletedAndMadeAgain` failed without that.
