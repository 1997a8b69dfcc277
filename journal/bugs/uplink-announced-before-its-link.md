# Outside addresses are announced on a new uplink before it has a link

Status: fixed

**Found by** the tester of [the fix for a replaced uplink](replaced-uplink-is-not-announced.md), which left this case.

**How it showed** The new interface got its link 3 s after its label. Two of three floating IPs were dark after 40 s, behind a router that keeps ARP entries for 20 minutes.

**Cause** The announcements are spent when the label is mapped, and the link's coming changes no entry.

**Fix** An uplink is mapped only while it has a link. An address that came while its uplink was away is announced when that returns, even as the same interface.

**Test** `MapperTest.anUplinkCountsOnlyWithALinkAndSoGivesWayToASpare` and `NextHopsTest.anAddressThatCameWhileItsUplinkWasAwayIsAnnouncedOnceThatIsBack`, which fail without the fix.
