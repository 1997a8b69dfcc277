# A change that was pipelined behind long polls was applied again after its key had expired

Status: fixed

**Found by** the tester of the core, as a way round [the fix for a long pause](long-pause-applies-change-again.md).

**How it showed** A keyed change waited 11 minutes behind polls on its connection. Its client had saved it elsewhere meanwhile, and it was saved again.

**Cause** One figure served for two things. [An earlier fix](pipelined-change-refused-when-idle.md) took the time behind the client's own requests off the
server's lateness, and so off the request's age too.

**Fix** A request has its own time of reaching the machine, from which its age counts. The kernel tells only when a socket's last bytes came, so the age of
what came while reading was stopped cannot be known. Once its stops add up to 30 s, the connection therefore ends with the requests that were already read, so no age is
taken for over 30 s less than it is. A first fix judged each stop alone, and a tester of it got round that with bodies between short polls.
Dating those bytes from the start of the stop was considered, but would refuse a fresh request that follows the last answer.

**Test** `HttpServerTest.aPipelinedRequestAgesWhileItWaitsThoughItsClientSendsMore`, `shorterStopsAddUp` and `whatCameWhileReadingWasStoppedForLongIsNeverServed`. They fail without the fix.

**Cost** A keyed change behind over 30 s of its own client's waits gets a 503, as does a write of tokens or members behind over 4.5 s.
