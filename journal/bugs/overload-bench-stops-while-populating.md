# The overload benchmark could stop before its load, at a 429

Status: fixed

**Found by** one run of the benchmark with `--fault cut-out`, on eight cores.

**How it showed.** `cannot create a tenant: the cluster does not answer`. A controller that had run for 11 s had refused seven new tenants, as it read requests late.

**Cause.** With a fault other than a kill, the scenario's clients take a 429 as final. They did so while they created the tenants too.

**Fix.** Those changes are retried, as in every other scenario.

**Test.** `CourierTest.aClientThatTakesRefusalsStillInsistsOnWhatTheLoadNeeds`.
