# `drain --wait-reachable` waited for dead switches

Status: fixed

**Found by** the tester of the clients.

**How it showed.** If a named switch had no ports, it exited with 5 after its timeout.

**Cause.** Such a drain may be a repeat, so it waits for all earlier changes. That wait ignored the option.

**Fix.** It sends a patch that changes nothing to every switch and tenant, with `wait=reachable`. Then it waits until the status lists no switch as behind but those that the answer left out.

**Cost.** While a switch is behind, that patch is in the audit trail. A deleted switch that is dead can still hold the wait up, until it is forgotten.

**Test.** `ReachableDrainTest`.
