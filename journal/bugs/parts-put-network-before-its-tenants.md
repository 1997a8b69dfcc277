# A large export could not be applied if an external network listed `tenants`

Status: fixed

**Found by** the tester of the clients.

**How it showed.** The first part got `there is no tenant bank`.

**Cause.** Parts were sorted by owner, and an external network has none. Deletes went in the reverse order, which was as wrong.

**Fix.** A network's tenants go just before it. Deletes take what tenants own first, then external networks, and then tenants.

**Test.** `PartsTest.anExternalNetworkComesAfterTheTenantsThatItListsAndGoesBeforeThem`, and `ExportRoundTripTest` on random states.
