# A tenant could attach a router to a provider network, and send through it as anybody

Status: fixed

**Found by** a reader. It was never released, and was not played with packets.

**Cause.** A router forwards from its tenant's other subnets, whose ranges and address pairs the tenant chooses. Only a provider port's own pairs needed an operator.

**Fix.** Only an operator attaches a router. Checking the source would not do, since a routed subnet may have any range.

**Test.** In `ProviderNetworksTest`, with the other fields that only an operator may choose.
