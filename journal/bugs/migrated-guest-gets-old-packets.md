# A guest got seconds of old packets again after a live migration

Status: fixed

**How it showed.** Under QEMU, of 2,187 datagrams 4 were lost and 990 came twice, up to 15 s late. The tests' guest had read both its taps all along, and so hid it.

**Cause.** The destination's tap was given a copy of each packet from the start. QEMU does not read it until the guest arrives, and a tap keeps the oldest 1,000 frames.

**Fix.** [The agent holds a tap back](../holding-devices-back.md) until a frame has come out of it. In three runs 1, 4 and 6 of about 2,100 were lost, and none came twice.

**Test.** `LiveMigrationTest.aGuestThatArrivesGetsNoOldPacketAgain`, which fails without the fix.
