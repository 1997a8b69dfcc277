# After going back to an older agent, IGMP outlives a revocation

Status: open

**Found by** a tester of [exact flows](../exact-flows.md), on Open vSwitch 3.1.0 in user space. No release has it.

**How it shows.** A hypervisor went back to the agent of 0.8.0. Frames of IP protocol 2 still arrived 15 s after their revocation was `installed`, in two runs of two.

**Cause.** The older agent removes the rules that bar that protocol, but the switch goes on caching exact flows until it restarts.

**Fix.** None was built. The manual says to run `ovs-appctl upcall/enable-megaflows` after going back, which was not tried.

**Test.** It has none.
