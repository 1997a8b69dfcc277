# On the kernel datapath, a crashed client cannot reconnect from its port through a floating IP whose gateway heard the server first

Status: fixed

**Found by** the packet model.

**How it showed.** A guest had a TCP connection to the outside through its floating IP. After a failover the server spoke first. The guest then sent a SYN from the same port, as after a crash, and that never left.
A connection from any other port opens. A client outside meets the same.

**Cause.** The new gateway's entry has the server as its opener. The kernel calls a SYN from the other side of an open connection invalid, and then translates nothing. The rules let an invalid SYN go on,
but this one still has its inside source, and is dropped. The user-space tracker translates it all the same, and IPv6 needs no translation.

**Fix.** A floating IP's rules leave its address in a register, from which an invalid SYN is translated without the tracker. These were weighed too:

- To end the entry by `ct(commit,force)`. The kernel finds no entry for an invalid packet.
- To have the agent end it. Then anybody outside who guessed the ports could make a gateway forget who opened a connection.

**Test.** `GatewayMemoryTest.aSynLeavesThoughTheServerSpokeFirstAfterAFailover`, which failed on the kernel datapath. The packet model no longer avoids such a SYN.
