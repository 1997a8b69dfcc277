# `apply --diff` refused a large export that `apply` then saved

Status: fixed

**Found by** the tester of the clients.

**How it showed** It exited with 1 and "there is no tenant", for the second part.

**Cause** A dry run saves nothing, so each part was tried without what the earlier ones make.

**Fix** A dry run sends each part after the earlier operations on all that it refers to, directly or not.

**Test** `ClientCommandsTest.aLargeExportRebuildsATenantThatIsOverItsQuotaAndHasLostItsWayOut`, which fails without the fix.

**Cost** Such an operation's rules count in each part that needs it. A delete that only an earlier part makes possible is still refused, with a warning that says why it may be.
