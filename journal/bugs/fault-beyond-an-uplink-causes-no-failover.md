# A gateway is not replaced for a fault beyond its uplink's live link

Status: open

**Found by** the review of 0.6.0's known bugs.

**How it showed.** An uplink keeps its link, but reaches nobody. Its tenants have no way out.

**Cause.** Only the link is watched, and not whether the physical router answers.

**Fix.** One was built and undone. The agent reported an uplink as out of service once a router that had answered was silent for 40 s, and until it heard that router again. The tenants then moved, but a tester found two new faults:

- A reboot of the physical router moved all tenants there and back, and ended connections that would have outlasted it.
- When the router got another address, the gateway asked for the old one for ever. So it was no heir when the other gateway failed.

One gateway cannot tell its own fault from the router's. A fix must first learn that the heir hears the router, but a gateway with no tenants has no rule that names it, and no address to ask from.

**Test.** `SilentRouterTest`, which runs on request and is expected to fail.
