# On the user-space datapath, a virtio NIC with its default offloads gets no TCP

Status: open

**Found by** the review of 0.6.0's known bugs.

**How it showed.** A guest could not be logged in to on Open vSwitch 3.1. [The list of limits](../forwarding-tests.md#limits-of-open-vswitch) has the remedies.

**Cause.** That datapath does not finish checksums that a guest leaves to its NIC.

**Fix.** None was built. A `tc` action on the tap could finish the checksums, but the switch's packet socket gets each frame before any filter runs.
The guest would also go on sending segments of 64 KiB, which this datapath drops.

**Test.** `SwitchCachesTest.aGuestThatOffloadsItsChecksumsIsHeard`, which is expected to fail.
