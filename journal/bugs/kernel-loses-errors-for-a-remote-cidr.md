# On the kernel datapath, an ICMP error does not reach a server that lets an outside client in by `remote_cidr`

Status: open

**Found by** `tools/kernel-test`, on its first run after [the change of the cached flows](../cached-flows.md). No release has it.

**How it showed.** A guest with a floating IP allowed UDP from one outside address. An error about that flow did not reach it, in two runs of two at `45743163`. The same test passed on the kernel at `5c54eb14`, before the change, and passes in user space.

**Cause.** Not found. Since `10d78a1c` the connection's note has no outside address, and `IcmpErrors.fromOutside` reads it by matches on the tracker's tuple. The kernel may give another tuple there.
If the address then stays 0, a rule whose prefix holds 0.0.0.0 could also let an error in wrongly. That was not tried.

**Fix.** None was tried. Reverting `10d78a1c` should end it, but brings back the cached flows for each outside address.

**Test.** `tools/kernel-test '-Dtest=IcmpTest#anErrorForAServerIsJudged*'` fails. It is not marked as expected.
