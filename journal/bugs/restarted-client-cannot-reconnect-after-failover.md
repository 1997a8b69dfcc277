# A restarted client cannot connect to the outside from its old port after a failover

Status: open

**Found by** the developer of the rules, when a test reused its ports.

**How it showed.** A guest lost a TCP connection to the outside without a word, and started again after its gateway had changed. No connection opened
from the same port.

**Cause.** The server answers the SYN with the old connection's ACK. The new gateway's user-space tracker knows only the SYN, and calls that ACK
invalid, so the client never resets it.

**Fix.** No attempt yet. Between ports the server's switch vouches for the ACK; nobody can for the outside.

**Test.** `GatewayTest.aClientThatStartsAgainAfterAFailoverConnectsFromTheSamePort`, which is expected to fail.
