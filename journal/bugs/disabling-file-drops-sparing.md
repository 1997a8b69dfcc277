# A file that disabled one running port could cut off others with no `--force`

Status: fixed

**Found by** a tester of the fixes, as a way round [the fix for `spare_running`](spare-running-misses-port-coming-up.md).

**How it showed** The file also readdressed a port that came up just before the save. `tern apply` exited with 0, and did not name that port.

**Cause** Disabling needs no option, so after a 409 that listed only such ports the command sent the change again with no guard at all.

**Fix** It sends it again with `spare_enabled`, under which the state machine spares every running port that the change leaves enabled. Below feature level 6 the
second sending is unguarded as before.

**Test** `SparingTest.disablingOnePortStillSparesTheOthers`, whose command does not exist without the fix, and the file with a port named `late` in `RunningGuestsTest`, which fails without it.

**Cost** A parameter of the API, and a type of command.
