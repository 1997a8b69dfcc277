# With a tenant's token, the advised repeat of `apply --prune --wait` always exited with 5

Status: fixed

**Found by** the tester of the clients.

**How it showed** It said at once that it was still waiting for the controllers, though the change was installed.

**Cause** The repeat asked for its first change's group, got a 403, and took that for not installed. So it did with a 410.

**Fix** If it cannot ask for the group, it waits for its tenants' switches, as a command with nothing left to send does.

**Test** `ClientCommandsTest.aTenantsRepeatOfAPruningApplyLearnsThatItIsInstalled`, which fails without the fix.
