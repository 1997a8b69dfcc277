# One tenant's chunked uploads got everyone's chunked changes refused

Status: fixed

**Found by** the tester of overload.

**How it showed** With four slow uploads open, another tenant's and the operator's changes of 20 KB got 429.

**Cause** A chunked body took room before it was screened, so it was charged to the account of strangers, and stayed there.

**Fix** The chunk that would take a body past 8 KiB waits until the request is screened.

**Test** `HttpServerTest.aChunkedBodyTakesItsOwnCallersRoom`, which failed without the fix.
