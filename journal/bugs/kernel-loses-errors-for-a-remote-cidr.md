# On the kernel datapath, an ICMP error did not reach a server that lets an outside client in by `remote_cidr`

Status: fixed

**Found by** `tools/kernel-test`, on its first run after [the change of the cached flows](../cached-flows.md). No release has it.

**How it showed.** A guest with a floating IP allowed UDP from one outside address. An error about that flow did not reach it, in two runs of two at `45743163`. The same test passed on the kernel at `5c54eb14`, before the change, and passes in user space.

**Cause.** Since `10d78a1c` the connection's note has no outside address, and 32 rules read it by matches on the tracker's tuple. In user space a match sees that tuple for an error.
On the kernel's datapath the address stayed 0, most likely because Open vSwitch clears the tuple of such an upcall. A rule whose prefix holds 0.0.0.0 could then have let an error in wrongly.

**Fix.** The error is judged with no address, and then no prefix matches. If nothing else allows it, the agent reads the address from the quoted packet, and it is judged again. The 32 rules are gone.
The question is the one for a balancer's errors, which 0.7.0's agent answers too, for TCP and UDP.

| Rejected | Why |
| --- | --- |
| Ask for every error from outside, as IPv6 does | Every server's path MTU discovery would need the agent |
| Note the address as far as it was loaded | A rule with a longer prefix may come before the error does |

**Test.** `tools/kernel-test '-Dtest=IcmpTest#anErrorForAServerIsJudged*'` failed before the fix.
