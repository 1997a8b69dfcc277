# On Open vSwitch 3.1's user-space datapath, an SCTP peer reaches all of a guest's SCTP ports

Status: open

**Found by** the tester of clients and connectors.

**How it showed.** A guest with no ingress rule had an association with a host. That host then opened one to another port of the guest, from inside with no egress rule, or through the router's address.

**Cause.** That tracker reads no ports for SCTP: see `extract_l4` in `lib/conntrack.c`. So all that comes back from the host is a reply. It reads them from 3.2 on (commit `501f665a5`), which was not tried.
It reads none for DCCP or UDP-Lite in any release.

**Tried and undone.** One rule judged every SCTP packet as a first packet, if its entry had no ports. That closed the leak, and dropped the true replies too: no association
worked between an egress rule and an ingress rule. The label has room for one pair of ports, but two hosts share one entry for all their associations.

**Remedy.** Use the kernel datapath or a later Open vSwitch, or let the guest listen only on SCTP ports that its peers may reach.

**Test.** `SwitchCachesTest.anSctpServerOpensNoAssociationToItsClient`, which is expected to fail. `onTheKernelAnSctpServerOpensNoAssociationToItsClient` demands the same of the kernel, and has not been seen to pass yet.
