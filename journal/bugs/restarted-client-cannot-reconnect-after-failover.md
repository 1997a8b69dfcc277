# A restarted client could not connect to the outside from its old port after a failover

Status: fixed

**Found by** the developer of the rules, when a test reused its ports.

**How it showed.** A guest lost a TCP connection to the outside without a word, and started again after its gateway had changed. No connection opened
from the same port.

**Cause.** The server answers the SYN with the old connection's ACK. A user-space tracker that knows only the SYN takes that ACK's numbers for the new
connection's. It then calls the client's reset invalid, and all that follows. The first guess, that the first ACK is dropped, was wrong.

**Fix.** While the last packet that left was a SYN, an invalid ACK ends the gateway's entry and takes up its outside port. The next SYN leaves from
another. The guest's switch has the same wrong numbers, so a SYN-ACK for which the gateway vouches now makes it forget them, as an ACK did already.
Passing invalid segments was rejected: anybody outside who guessed a port could then have spoiled the entry on the guest's switch.

**A mistake on the way.** That took 3 or 4 s, and the test was given 10 s where it had waited 4. It also left the server's old connection, at which the next restart of
the client failed again. Now the client's reset leaves although both trackers call it invalid, if the egress rules allow the connection. An invalid SYN-ACK ends the
gateway's entry too, and the test waits 4 s again.

**Test.** `GatewayMemoryTest.aClientThatStartsAgainAfterAFailoverConnectsFromTheSamePort` fails without the fix. `GatewayTest.aStrayAckFromOutsideEndsNoOpenConnection`
shows that an open connection is safe from it.

**Cost.** The connection opens with the fourth SYN, after 2 s on Linux 6.5 or later.
