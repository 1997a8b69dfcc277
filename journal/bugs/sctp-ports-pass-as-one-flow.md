# On the user-space datapath, a peer reached all of a guest's SCTP, DCCP and UDP-Lite ports

Status: fixed

**Found by** the tester of clients and connectors, for SCTP, and the review of 0.5.0's promises for the other two.

**How it showed.** A guest with no ingress rule had an association with a host. That host then opened one to another port of the guest, from inside with no egress rule, or through the router's address.
Two associations that the same two guests had opened in opposite directions also went by the rules of the first.

**Cause.** That tracker reads no ports for SCTP: see `extract_l4` in `lib/conntrack.c`. So all that comes back from the host is a reply. It reads them from 3.2 on (commit `501f665a5`).
It reads none for DCCP or UDP-Lite in any release.

**Fix.** The agent remembers these associations by their ports: see [associations](../associations.md).

**Test.** `AssociationsTest`, `AssociationTrackerTest`, and `SwitchCachesTest.anSctpServerOpensNoAssociationToItsClient`, which failed without the fix.
