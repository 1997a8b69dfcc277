# On Open vSwitch 3.1's user-space datapath, an SCTP peer reaches all of a guest's SCTP ports

Status: open

**Found by** the tester of clients and connectors.

**How it showed.** A guest with no ingress rule had an association with a host. That host then opened one to another port of the guest, from inside with no egress rule, or through the router's address.

**Cause.** That tracker reads no ports for SCTP: see `extract_l4` in `lib/conntrack.c`. So all that comes back from the host is a reply. It reads them from 3.2 on (commit `501f665a5`), which was not tried.
It reads none for DCCP or UDP-Lite in any release.

**Fix.** None yet.

**Test.** `SwitchCachesTest.anSctpServerOpensNoAssociationToItsClient`, which is expected to fail. `onTheKernelAnSctpServerOpensNoAssociationToItsClient` demands the same of the kernel.
