# Silent resolvers cost a guest its tenant's own names, and its metadata

Status: fixed

**Found by** the tester of clients.

**How it showed.** Both `--resolvers` were silent, and a guest asked for outside names 150 times a second, within its rate. It got 2 of 12 own names, and 4 of 12 answers for metadata.

**Cause.** Each such query held one of the port's 64 places for 8 s. The refusals that followed counted as a flood, for which the switch drops both services.

**Fix.** A datagram that awaits the resolvers waits in a second set of places. If those are full it is dropped, which counts as no flood. The same guest now got 12 and 12.
It does not get `SERVFAIL`: a burst can fill the places of healthy resolvers too, and a guest may take that answer as final.

**Cost.** A port can have twice as many queries open. A TCP connection still holds its place while it waits.

**Test.** `NameServerTest.aQueryThatAwaitsTheResolversTakesNoPlaceFromTheTenantsOwnNames`.
