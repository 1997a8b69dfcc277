# A guest with its subnet's `gateway_ip` cannot call a member's checked port

Status: open

**Found by** the trial of load balancers.

**How it showed.** In a subnet with no router, a firewall guest had the `gateway_ip` as an address pair. Once a balancer got a health check, its member could not open any TCP connection to that guest.

**Cause.** Checks come from that address and are not tracked, so all TCP that the member sent there went to the checker.

**Tried.** The rules now take only what comes from the checked port, which mends every other connection. The guest's own connections to that port still get no answer.
Setting some source ports aside for the checker was not built: a guest that translates addresses may use any of them.

**Remedy.** Check another port than the one that this guest calls.

**Test.** `ServicesTest.aCheckedMemberStillTalksWithAGuestThatIsItsGateway`. Only its last assertion is expected to fail.
