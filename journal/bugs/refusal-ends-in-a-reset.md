# A refusal that closed its connection could end in a reset

Status: fixed

**Found by** the test suite, in one run of many.

**How it showed.** A client sent a long body with `Connection: close`, and another request behind it. Reading the refusal ended with "Connection reset".

**Cause.** The server closed at the body's end. If a read happened to end there too, the next request lay unread, and Linux then resets the connection.

**Fix.** The server ends its stream first, so the client sees the end before any reset.

**Test.** `HttpServerTest.aRefusalThatClosesReachesAClientThatIsStillSending`, which meets the race only now and then.
