# In the middle of an upgrade, a command reported a saved change as refused

Status: fixed

**Found by** a trial of the new commands against one input controller of 0.6.0 and two of 0.5.0, with a switch paused.

**How it showed** `tern apply --wait-reachable` exited with 1, and a file with `clear: [switch]` and `--wait` with 2, "not valid". Both changes were saved, and the second had unbound a port.

**Cause** A command asks another member after a second of silence, under the same key, and took any 400 as the answer to every try. That holds for a refusal that is kept under the key.
A member that cannot read a parameter or a field never looks at the key, and one of 0.5.0 knows neither `wait=reachable` nor `clear`.

**Fix** Such a 400 stands only if no other try can be applied, like a 401. The command waits for the open try, or exits with 4. Both commands now exit with 5 and name the group.

**Test** `TernClientTest.norDoesAnOlderControllerThatCannotReadTheRequest`.

**Limit** If a member of 0.5.0 is asked first, the command is refused, and nothing is saved. A client of the API that retries by itself must use the new features only at feature level 7.
