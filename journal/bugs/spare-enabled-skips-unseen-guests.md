# `spare_enabled` guarded nothing on a switch that awaited adoption

Status: fixed

**Found by** two testers, of the core and of guests.

**How it showed** After a restore it let a port be deleted that `spare_running` guarded.

**Cause** Only `spare_running` asked the input controller about switches whose guests the log cannot see.

**Fix** Both ask.

**Test** `DutiesTest`.

**Cost** None.
