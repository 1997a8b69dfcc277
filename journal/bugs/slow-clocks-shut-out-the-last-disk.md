# Two empty members whose clocks were behind ignored the last disk for good

Status: fixed

**Found by** the independent check in the middle of 0.8.0. It was never released.

**How it showed.** Two disks were lost, and all three members started with clocks five minutes behind. The empty two ignored the third as one that had met a second process, so nobody asked for `trust-disk`. The manual advised emptying that folder, which was the only copy.

**Cause.** An empty member draws its life from the clock, so below its former life, which the last disk knew. Each [turned that disk away](old-machine-brings-another-in.md) for knowing a later life of the other, and so never learned to raise its own.

**Fix.** A member without proof takes a hello's word on its own name before it judges the rest. That is no more than a later clock would have given it.

**Test.** `ReplacementTest.emptyMembersWhoseClocksAreBehindHearTheLastDisk`.
