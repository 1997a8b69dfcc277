# `drain` cut off a migrating guest, with no `--force`

Status: fixed

**Found by** the testers of the clients and of the operator's tools.

**How it showed.** A port had `migrating_to`. Draining its source either ended the migration while the guest still ran there, or bound the port to a
third switch after the guest had moved.

**Cause.** `drain` patched `switch` of every port. The check for running guests excuses a move to `migrating_to`, and knows only whether the source is
up.

**Fix.** Without `--force`, `drain` moves the other ports, names those that are migrating from or to the switch, and exits with 1.

**Test.** `ProceduresTest.aDrainLeavesAMigratingPortAndSaysSo`, which fails without the fix.
