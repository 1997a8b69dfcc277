# A guest with its subnet's `gateway_ip` cannot call a member's checked port

Status: open

**Found by** the trial of load balancers.

**How it showed.** In a subnet with no router, a firewall guest had the `gateway_ip` as an address pair. Once a balancer got a health check, its member could not open any TCP connection to that guest.

**Cause.** Checks come from that address and are not tracked, so all TCP that the member sent there went to the checker.

**Fix.** In part. The rules take only what goes from the checked port to a port below 32,768. They clear that bit in the checker's source port and set it again in the answer, so agents of earlier releases need no change.
Linux and Windows choose higher ports, so their connections pass.

A guest that calls from a lower port still gets no answer, as when a firewall translates to any port. To match only the checker's live ports would edit a rule each second for each check.
A narrow range needs every agent to use it first, or members would fail their checks in an upgrade.

**Remedy.** Check another port than the one that this guest calls.

**Test.** `ServicesTest.aCheckedMemberStillTalksWithAGuestThatIsItsGateway`. Only its last assertion, for a low port, is expected to fail.
