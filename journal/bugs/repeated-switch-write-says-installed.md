# A repeated write of a switch says installed, while other switches still lack the first one

Status: open

**Found by** the tester of the clients, as a form of [a rerun that said installed](rerun-says-installed.md).

**How it showed.** A switch's `tunnel_ip` is changed while another switch of one of its tenants is away, and the wait rightly times out. The same write again changes nothing, and is installed at once.

**Cause.** The first write reached the tenants on that switch. The second reaches only the switch, so nothing ties it to them.

**Fix.** None. Having an unchanged write of a switch wait for all the tenants on it was worked out and not built: any unchanged `put` or repeated `adopt` would then wait for every dead or unadopted switch of those tenants. A fix must remember which tenants the switch's last real write reached. Asking for the first write's group, or repeating it with its idempotency key, gives the right answer.

**Test.** `DutiesTest.aRepeatedWriteOfASwitchWaitsForTheSwitchesThatTheFirstOneDid`, which is expected to fail.
