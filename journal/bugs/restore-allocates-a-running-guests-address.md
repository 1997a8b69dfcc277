# After a restore, a provider port was allocated a running guest's address

Status: fixed

**Found by** a tester who ran a cloud by the manual, in 0.8.0.

**How it showed.** Before any switch was adopted, an operator made a port with no `ip`. It got the address of another tenant's guest, which had come after the backup. The two then shared a machine's calls.

**Cause.** The range was held. But an operator may name a held address, and every address in an operator's change counted as named.

**Fix.** From level 10, only an address that an operation gives counts, or one that its resource has on that segment or external network already. The same goes for a provider router's default `gateway_ip`, and for an address that a router takes along to another network.
A port's IPv6 address needs no hold: it is named, or made from a MAC, and a restore moves the allocated MACs far away.

**Wrong guess.** The journal had said that only gateways hold addresses back after a restore. All switches have done so since level 8.

**Test.** `SegmentOwnersTest.afterARestoreOnlyWhatAnOperatorNamesPasses`.
