# `trace` said `dropped` of VRRP, and of packets along a subnet's host routes

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed.** Real packets arrived in both cases.

**Cause.** It sent whatever was outside the subnet to the gateway's MAC, which no guest does with these.

**Fix.** A multicast gets its own MAC, and the next hop is that of the guest's lease.

**Test.** `TracerTest.addressesAFrameAsAGuestWould`. It fails without the fix.
