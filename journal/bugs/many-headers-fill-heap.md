# 1,500 connections with no token ran an input controller out of memory

Status: fixed

**Found by** the tester of overload.

**How it showed** Each sent 7,000 empty headers, within 16 KiB, and took 0.8 MB of heap.

**Cause** Only bodies and answers were counted. Parsed headers, parameters, entity tags, pipelined requests and small chunks all take many times their length.

**Fix** A request has at most 100 headers. That alone leaves the other shapes, so each connection also has a lease in the `RequestMemory` for its heads and for what it holds undecoded or unhandled. Callers with no token share one quarter of the room.

**Test** `takesAHundredHeaders` and `strangersHeadsFillOnlyTheirOwnShare` in `HttpServerTest`, which failed without the fix.

**Cost** One more pass over each request's head.
