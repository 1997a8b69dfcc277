# On an idle cluster, a change that was pipelined behind a wait got 429

Status: fixed

**Found by** the tester of the clients.

**How it showed** Behind a long poll of 3 s, every change was refused as read too late.

**Cause** The time since the request's arrival was taken for the server's lateness.

**Fix** The time in which the same connection's earlier requests were served is taken off.

**Test** `HttpServerTest.aRequestBehindAWaitOfItsOwnClientWasNotReadLate`, which failed without the fix.
