# The metadata relay and health checks break small rules of HTTP

Status: fixed

**Found by** the tester who followed public reports.

**How it showed.** A 401 to a POST lost its body, a redirect its `Location`, and a 429 its `Retry-After`. `Expect` got no 100, a refused HEAD got a body, and a 405 no `Allow`. A 103 before the 200 failed a health check.

**Cause.** Each case was left out. Java drops the body of a 401 to a request that it has streamed.

**Fix.** Each is handled. A `Location` is given as a path, and only if it lies under the operator's URL.

**Cost.** None.

**Test.** `MetadataRelayTest.itKeepsToHttp` and `MemberProbeTest.interimAnswersArePassedOver`.
