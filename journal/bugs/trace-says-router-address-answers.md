# A trace said that a router's outside address answers pings

Status: fixed

**Found by** the tester of packets.

**How it showed.** No real ping was answered. A packet to the sender's own floating IP was also called answered.

**Cause.** The trace's tracker took a ping for its own reply, and whatever came back to the sender counted as an answer.

**Fix.** One tracker serves filtering and translation, and tells pings from their replies. What has passed the sender's own ingress rules is
delivered.

**Test.** `TracerTest.followsAPacketOutThroughTheGatewayAndInAgain`. It fails without the fix.
