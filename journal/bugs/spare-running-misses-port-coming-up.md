# `spare_running` cut off a port that had read as up

Status: fixed

**Found by** the tester of known bugs.

**How it showed** A member was paused between its trial of a subnet move and the save. A guest came up meanwhile, and was readdressed.

**Cause** The trial and the save were two steps.

**Fix** From feature level 6, `Command.Sparing` has the state machine judge it in the step that saves. A migrating port runs while it is plugged in at
[either end](migrating-port-is-called-up.md). The 409 is not kept under the key, since `tern apply --force` sends the change again with the same one.

**Test** `SparingTest`. The command does not exist without the fix.

**Cost** A new command.
