# A provider guest that is moved stays dark until it calls out

Status: fixed

**Found by** two testers, of stories from the field and of a month's operation.

**How it showed.** A guest was drained or resumed on another hypervisor, and was `up`. A machine that knew its MAC did not reach it for 45 to 70 s, when the scripts stopped looking.

**Cause.** The physical switch kept the MAC on the old uplink. Tern answers the guest's DHCP itself, passes RARP only in a live migration, and announced nothing.

**Fix.** A note on the rule of the port's own address says that it is bound here and not migrating (`SettledPort`). Once such a port and its uplink are both in the map, the agent sends a gratuitous ARP and an advertisement, three times in a second.
So it does after a boot, a move, a migration's end or its abandonment, and for a new uplink. An address that has passed to another MAC is corrected too.
At first it also announced every port when the agent started. A tester showed that a switch that was cut off then drew back a port that had moved, for 22 s (`ProviderAnnouncerTest`). So a guest that comes up in an agent's first moment may go unannounced.
To pass RARP always would not have helped a guest that boots.

**Test.** `ProviderNetworkTest.aSilentGuestIsAnnouncedWhereverItSettles`.
