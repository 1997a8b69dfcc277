# A guest on two subnets with one `service_ip` can miss a service that only one of them offers

Status: open

**Found by** the tester of public reports.

**How it showed.** One subnet had `metadata`, and the other only a `dns_domain`. By the second's route, all requests for metadata timed out.

**Cause.** Both leases carry a route to the same address, and each subnet takes only the ports of its own services.

**Fix.** In part. A subnet without metadata gives a route to the /31 around the address, so a guest prefers the /32 of a subnet that has metadata.

Two cases are left. If the subnet with metadata has no `dns_domain`, the guest misses the other's names. And systemd-networkd adds a /32 of its own for each name server, unless it has `RoutesToDNS=no`.
Give each subnet its own `service_ip` then.

| Not built | Why |
| --- | --- |
| Another default address for names | It would cut off guests that hold today's lease, and not help where both subnets name one address |
| Serving an instance at all its ports what one of them is offered | A guest may give its second port to containers that must not read its user data |

**Cost.** On a subnet with names alone, the address next to `service_ip` is reached by that subnet's router too.

**Test.** `ServicesTest.aGuestOnTwoSubnetsPrefersTheRouteThatLeadsToItsMetadata`. `anInstanceGetsItsNamesByTheRouteThatItPrefers` is expected to fail.
