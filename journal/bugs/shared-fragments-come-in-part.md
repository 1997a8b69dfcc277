# Fragments for a shared address on the gateway can come only in part

Status: fixed

**Found by** the packet model.

**How it showed.** On the user-space datapath, an unfiltered port on the gateway had called the outside from a shared address, which another port there also listed. A reply came in two fragments,
of which the first had to be cut. Only a part of it arrived.

**Cause.** The other port was filtered, and its copy came first. Open vSwitch makes no true copy for a `clone` that only sets fields and resubmits. So the tracker, which holds a fragment back,
took the only packet there was, and the later actions got nothing. Usually the last fragment brings the others out again, into the same actions. Here it came by another way, since only the first was cut.

**Fix.** A fragment visits the tracker inside a `clone` that names the tracker itself, which does make a copy.

**Test.** `GatewayTest.anUnfilteredSharerOnTheGatewayGetsAllFragmentsBesideAFilteredOne`, which fails without the fix.
