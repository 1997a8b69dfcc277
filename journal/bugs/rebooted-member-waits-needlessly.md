# A rebooted member waits while another is down, and can ask for `trust-disk` though nothing was lost

Status: open

**Found by** the gate's simulation.

**How it showed.** Of three members, one was down and another rebooted with its disk whole. Nothing was saved until the first returned. And in 3 runs of 100,000, a leader whose disk had gone back asked for `trust-disk` for an entry that was never committed.

**Cause.** A member cannot tell a whole disk from an old copy, nor an entry that only it had from one that others have forgotten.

**Fix.** None is safe. Let a be down, and b reboot. In a second run, a and b saved a change that c missed, and b came back with a copy from before it. b and c hold the same bytes in both runs. One old disk must lose nothing, so they wait in both.

Receipts do not help. The second run may have had every witness cut off while the change was saved. Going on when no witness objects would then lose a change to one old disk, where today that takes two, or a machine's memory.

Likewise, the entry that the note names may have been saved by a second member, which has rebooted with an old disk. Going on without a new history would hide that loss.

**Test.** `NeedlessWaitsTest`, whose two tests are expected to fail. Spin loses an entry without the wait (`tools/model-check GATE`).
