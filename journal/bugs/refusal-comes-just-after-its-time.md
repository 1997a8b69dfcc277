# Under overload, a 429 can come just after the stated time

Status: fixed

**Found by** the developer who measured [the bound](../bound.md) at full size.

**How it showed** In the overload runs, 1,334 refusals took 4.5 to 4.8 s. The API's page says 4.5 s at most.

**Cause** A waiting change expires after exactly that time, so nothing is left for noticing it and answering.

**Fix** Every wait for admission now ends after 4.1 s.

**Test** `PatienceTest.aChangeThatWaitsInVainIsRefusedInTimeForTheAnswerToArrive`. The overload runs at full size were not repeated.

**Cost** A change that would have been saved after waiting between 4.1 and 4.5 s gets a 429.
