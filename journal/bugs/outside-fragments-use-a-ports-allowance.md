# Fragments from outside used up a port's allowance with the agent

Status: fixed

**Found by** the tester of packets, by reading.

**How it showed.** A flood of fragments to the floating IP of a closed port on the gateway made the agent shut out that port's zone. That zone also asks
about shared addresses, and for DHCP if the interface's number is the port's seat.

**Cause.** Fragments go through the agent before the port's groups see them, and the port's zone had been loaded by then.

**Fix.** They ask in the name of the outside address, as the manual said.

**Test.** `GatewayTest.fragmentsFromOutsideCountAgainstTheOutsideAddress`. It fails without the fix.
At first it flooded until somebody was shut out, which never came on cores too starved for 1,000 packets a second. It now counts in whose name each fragment asks.
