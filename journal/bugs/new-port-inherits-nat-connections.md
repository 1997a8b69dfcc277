# A new port got a deleted port's traffic through a closed group

Status: fixed

**Found by** the tester of packets.

**How it showed.** A port that had a deleted port's address got all that an outside host went on sending to the old one.

**Cause.** The router's entry named no port, so the gateway vouched for replies to whoever had the address.

**Fix.** The entry's label holds the identity of whoever had the source address, among the router's subnets, when it last sent. A reply is dropped if
that has changed. An entry that older rules made has no label until its guest next sends, and passes as before.

**Test.** `GatewayTest.aNewPortGetsNoRepliesThatWereForItsAddressesLastHolder`. It fails without the fix.

**Cost.** After a port's MAC changes, its replies wait until it has sent again.
