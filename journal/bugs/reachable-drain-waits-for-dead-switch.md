# `drain --wait-reachable` waited for dead switches

Status: fixed

**Found by** the tester of the clients.

**How it showed.** If a named switch had no ports, it exited with 5 after its timeout.

**Cause.** Such a drain may be a repeat, so it waits for all earlier changes. That wait ignored the option.

**Fix.** It sends a patch that changes nothing to every switch and tenant, with `wait=reachable`. Then it waits until the status lists no switch as behind but those that the answer left out.
No patch can name a deleted switch, so a dead one still held the wait up. The status now marks those that are `away`.

**Cost.** While a switch is behind, that patch is in the audit trail.

**Test.** `ReachableDrainTest`. It also shows that `tern status` no longer says "Of 4 switches, 5 are not known to be up to date" beside a deleted one.
