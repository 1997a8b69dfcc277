# Nothing worked on a management network with only IPv6

Status: fixed

**Found by** trying 0.7.0 as operators run it.

**How it showed.** Controllers said "cannot find the host", and commands "cannot connect".

**Cause.** A JVM option turned IPv6 off, and several places joined a host and a port with a bare colon.

**Fix.** The option is gone, and a switch may have a literal address from level 9. A name with both families stands for its IPv4 address, as before. A look-up that loses its IPv4 half does not count as a move. Java widens 0.0.0.0 to both families, so the agent's metrics, which have no token, bind `::ffff:0.0.0.0` in its place.

**Test.** `Ipv6ManagementTest` and `OwnAddressTest`.
