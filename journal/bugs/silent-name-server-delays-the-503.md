# With a name in `--metadata` and silent name servers, a guest's 503 took 28 s

Status: fixed

**Found by** the tester of clients.

**How it showed.** The manual promises it after 3 s without a connection.

**Cause.** Java's time limit for a connection starts after the look-up of its host.

**Fix.** One thread looks the name up for all requests, and the 3 s cover both steps.

**Cost.** If a look-up succeeds only after 3 s, the requests that waited so long get a 503. Later ones find the address in Java's cache.

**Test.** `MetadataRelayTest.aNameThatIsNotFoundInTimeIsA503`.
