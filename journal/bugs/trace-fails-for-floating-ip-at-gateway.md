# A trace to the tenant's own floating IP gave a 500

Status: fixed

**Found by** the testers of packets and of the record.

**How it showed.** It did so if either port was on the gateway.

**Cause.** The sender's group was still loaded when the gateway looked the address up. An allow rule matched, and the narrator looked for a port at
the floating IP's seat.

**Fix.** A gateway's turn begins by clearing the group.

**Test.** `TracerTest.followsAPacketOutThroughTheGatewayAndInAgain`. It fails without the fix.
