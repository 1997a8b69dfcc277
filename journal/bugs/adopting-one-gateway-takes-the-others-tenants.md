# After a restore, adopting one gateway took the other's tenants

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** The running gateway that was not yet adopted was listed as down, so two gateways held its tenants' addresses.

**Cause.** A switch with another cluster's rules counted as lost.

**Fix.** It counts as unknown, so nothing moves to or from it.

**Test.** `GatewayHealthTest.aGatewayThatWaitsToBeAdoptedKeepsItsTenants`, which fails under the former rule.
