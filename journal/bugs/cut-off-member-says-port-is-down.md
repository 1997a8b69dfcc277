# A cut-off or paused member ended `wait=up` with `up: false`, also for a revoked token

Status: fixed

**Found by** the tester of the record.

**How it showed.** Clients waited for a port at a follower that was then cut off. The port came up, and a tenant's token was revoked. At their timeout they got 200 with `up: false`, and the revoked token got the port.

**Cause.** The wait for ports took no account of its controller's being out of touch. And the read after it, like the last check of the token, went by the barrier from before the wait.

**Fix.** A member that was out of touch during the wait catches up and listens for a second before it says false. If it cannot, a read gets 503 and a change with a key 504, after 5 s at most.
Every read of a revocable token takes a new barrier for its last check if the member was out of touch meanwhile. That covers events, groups and traces too.

**Test.** `PortsUpTest.aMemberThatHasLostTheOthersDoesNotSayThatAPortStayedDown`, which fails without the fix. Only the tester's script shows the revoked token.
