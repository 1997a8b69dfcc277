# A dead gateway was never replaced if its tenants were large

Status: fixed

**Found by** the testers of overload and of storage.

**How it showed** The change of `down_switches` was refused as too large, five times a second, and every tenant stayed on the dead gateway.
So it was if the other gateway ran out of seats.

**Cause** A failover is an ordinary change, and had the limits of one, though it cannot be split.

**Fix** From feature level 6, a change that only patches `down_switches` has no limit on its size. An address that finds no seat stays on
its gateway if that is down, and the others move.

**Test** `GatewaysTest.aFailoverIsNeverTooLarge` and `onlyWhatFindsNoSeatStaysBehind`. They fail without the fix.

**Cost** A very large failover can take over 10 s to install.
