# On the kernel datapath, ICMP errors about a connection to the outside never left

Status: fixed

**Found by** the developer of the rules, by running the gateway's tests on that datapath.

**How it showed.** An error from inside, about a connection that a guest had opened, did not reach the server. It came with
[an earlier fix](appliance-icmp-error-stalls-nat-download.md), and was never released.

**Cause.** That fix stopped committing errors. The kernel translates one that goes the opener's way only if it is committed.

**Fix.** They are committed again, and still write nothing in the entry.

**Test.** `IcmpTest.anAppliancesErrorsReachBothEndsAndCutNoConnection`, with `tools/kernel-test`. It fails there without the fix.
It passed there once with the fix. The cause comes from knowledge of the kernel's code, not from a trace.
