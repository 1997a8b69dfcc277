# Large datagrams between two addresses of one gateway were lost if the external network had the smaller MTU

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed.** On the user-space datapath, with an external MTU of 1,400, no datagram of 3,000 bytes reached another guest's floating IP.

**Cause.** The agent cut the large fragments for the external network, and not the last. The second address's tracker joins only fragments that have come the same way.

**Fix.** The external network's limit applies only to what goes to the uplink.

**Test.** `GatewayTest.fragmentsBetweenFloatingIpsNeedNotFitTheExternalNetwork`. It fails without the fix.
