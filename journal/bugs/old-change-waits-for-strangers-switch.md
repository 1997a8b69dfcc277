# A wait for an old change can hang on a dead switch that never carried its tenant

Status: open

**Found by** a review of the faults known in 0.4.0 (K74). The guarantee had lost this exception, though the code had not.

**How it showed.** By reading, and in a unit test. It has not been shown on a running cluster.

**Cause.** A chassis controller keeps 512 ended stays of tenants for each switch that has not confirmed them. Older ones merge into one that names every tenant.
So it is for all changes from before both of the switch's chassis controllers restarted. The wait hangs until the switch returns or is forgotten, and never ends early.

**Fix.** No attempt yet. Merging only the stays of one tenant would keep the promise until 512 different tenants have left.

**Test.** `UnconfirmedChangesTest.norDoesItHoldUpATenantThatTheSwitchNeverCarried`, which is expected to fail.
