# At a member of 0.3.0, widening a subnet asks for `--force`

Status: fixed

**Found by** the tester of the fix that guards guests in mid-upgrade, which caused it.

**How it showed** A change from /24 to /23 was refused as cutting off a running guest.

**Cause** `CutoffsByReading` counts any change of `cidr`.

**Fix** `CutoffsByReading` is gone, as a running cluster now upgrades only from 0.5.0, whose members judge cut-offs themselves.

**Test** None.
