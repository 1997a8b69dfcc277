# IPv6 misses a failover that follows a router's new address

Status: fixed

**Found by** the tester of packets.

**How it showed.** IPv4 was back in 1.2 s, and IPv6 in 25 to 50 s.

**Cause.** The outside MAC follows the address, and only ARP announced it.

**Fix.** `PrefixAnnouncer` announces each port's address three times when a prefix's MAC changes on its gateway.

**Cost.** At most 512 frames a second on the uplink meanwhile.

**Test.** `PrefixAnnouncerTest.aPrefixsAddressesAreAnnouncedWhenItComesAndWhenItsMacChanges`.
