# A guest on two subnets with one `service_ip` can miss a service that only one of them offers

Status: open

**Found by** the tester of public reports.

**How it showed.** One subnet had `metadata`, and the other only a `dns_domain`. By the second's route, all requests for metadata timed out.

**Cause.** Both leases carry a route to the same address, and each subnet takes only the ports of its own services.

**Fix.** None was built. Another default address for names would cut off guests that hold today's lease. To serve metadata on the second subnet would ignore its setting. Give each subnet its own `service_ip`.

**Test.** `ServicesTest.anInstanceGetsItsMetadataByEachRouteThatItIsGiven`, which is expected to fail.
