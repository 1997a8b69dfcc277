# A smaller pool stranded provider ports

Status: fixed

**Found by** a tester of the clients and the state machine, in 0.8.0.

**How it showed.** An operator made a `pool` smaller, so that a port's address lay outside. `tern addresses` no longer listed it, and after the tenant's deletion both its export and its revert were refused.

**Cause.** A new pool saves routers and floating IPs again, which refuse it. It does not reach the ports.

**Fix.** From level 10 such a pool is refused. The check goes through the claimed addresses, and decodes only a port that would be lost. A port that is outside already keeps its address.
Letting a port be put back outside the pool was the other way. But a physical machine may have that address by then.

**Test.** `ProviderNetworksTest.whatCannotWorkIsRefusedWithItsReason`.
