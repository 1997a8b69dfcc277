# A chassis controller on a lossy line can take a port out for a moment just after it is plugged in again

Status: open

**Found by** the measurement of [another fix](lossy-replica-sets-up-back.md).

**How it showed.** One chassis controller lost 20% of its packets. A device left and came back a second later under the same name, and its port went up, down and up. The agent logged twice, 0.3 s apart, that it was plugged in. That happened about once in 500 pluggings.

**Cause.** By that log and the code: each replica strikes out the map's entry of an interface that has gone, in case the agent is dead. The late replica's deletion also matches the new entry. The agent puts it back, and `up` tells of that truly.

**Fix.** None was tried. The deletion could name the old interface's number as its output port. But the entry's detours must go with it, and they have other outputs.

**Test.** None.
