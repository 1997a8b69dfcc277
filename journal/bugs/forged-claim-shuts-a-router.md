# One forged frame on an external network shut a router

Status: fixed

**Found by** the review of 0.6.0's known bugs, by reading.

**How it showed.** A gateway believed any claim of its address at a later group, and stayed shut until a controller next wrote to it.

**Cause.** Claims were not authenticated, and each shows the cluster and the group to copy.

**Fix.** A switch with TLS signs its claims with its key, and believes only those that its authority vouches for. A restore keeps the authority, so that covers a restored cluster's too.
Rules cannot check a signature, so a restore's notices are ignored while the agent runs. They can still be forged while it is down, and a switch with `--no-tls` believes every claim.

To open again while a controller is connected was weighed, and lost: a zone that is cut off keeps its own controllers.

**Cost.** A second frame for each claim, of up to 1,200 bytes. In an upgrade, a gateway with the new agent does not yield to one with the old.

**Test.** `CutOffGatewayTest.withKeysItYieldsToItsHeirButToNoStranger`.
