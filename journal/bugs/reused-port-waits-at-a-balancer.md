# A client outside that calls a member directly and then through its balancer, from one port, can wait a minute

Status: open

**Found by** the review of 0.6.0's known bugs.

**How it showed.** See [balancers](../balancers.md).

**Cause.** The member holds the first connection in `TIME_WAIT`, and a gateway does not pass the client's reset.

**Fix.** None was tried.

**Test.** None.
