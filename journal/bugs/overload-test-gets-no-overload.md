# On a quick machine, the test of overload caused none

Status: fixed

**Found by** CI.

**How it showed.** `OverloadTest` failed for getting no refusal. The slowed layer had kept up with 20,000 changes a second, and all were saved and installed in time.

**Cause.** The test took a tenth of the time on all cores to be too little. On a quick, idle machine it is enough.

**Fix.** If a run is not overloaded, a second one also keeps each slowed node to one core. The checker judges both, and the rate and the limits are unchanged. In two such runs the refusals had a p99 of 820 and 839 ms, where 1 s is allowed. The slowest took 0.9 and 4.1 s. Someone else read the change, and had the limit applied to the first run's refusals too.
Doubling the rate was tried first. **Its refusals had a p99 of 4 s.** Whether the cluster or the load generator was late is not known.

**Test.** `OverloadTest`.
