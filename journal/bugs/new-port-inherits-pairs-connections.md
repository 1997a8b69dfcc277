# A new port got a deleted port's replies from outside, if the address was a pair

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed.** A port talked to the outside from an address pair, and was deleted. A new port with that pair, and no ingress rule, got the replies.

**Cause.** A gateway remembers who had the address, and a shared address's identity followed from the address alone.

**Fix.** For a gateway it includes the port in the first slot. The ports that share the address meanwhile all count as the one that asked, as a
failover needs; the manual now says so. Naming the very port that sent was rejected, since the tunnel does not carry it.

**Test.** `GatewayTest.aNewPortGetsNoRepliesThatWereForItsAddressPairsLastHolder`. It fails without the fix.

**Cost.** When the port in the first slot changes, and once at the upgrade, replies to the address wait until its guest sends again.
