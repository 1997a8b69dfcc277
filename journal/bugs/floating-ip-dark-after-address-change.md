# A floating IP's flows died for good when its port's address changed

Status: fixed

**Found by** the tester of packets.

**How it showed** After a subnet move, a peer that keeps its source port never reached the guest again.

**Cause** The floating IP kept its tracking zone, whose entries translate to the old address. Each datagram renewed them.

**Fix** From feature level 6 a port's new address gives its floating IP a new zone. A subnet move with such a port drafts its ports, in
place of the short way.

**Test** `GatewaysTest.aFloatingIpGetsANewZoneWhenItsPortGetsAnotherAddress`. It fails without the fix.
