# An appliance declined every lease

Status: fixed

**Found by** the tester of packets.

**How it showed.** A DHCP client that probes for its address found it in use.

**Cause.** The pair 0.0.0.0/0 admits ARP probes, and the switch answered for the port's own address.

**Fix.** Probes are not answered, as they never were for other ports.

**Test.** `GuestsTest.anApplianceFindsItsOwnAddressFree`. It fails without the fix.
