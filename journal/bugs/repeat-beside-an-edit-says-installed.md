# A repeated `apply --wait` succeeded too early if it also undid someone else's edit

Status: fixed

**Found by** a developer, while fixing [the same for a prune](repeated-prune-says-installed.md).

**How it showed.** A tenant's last port was moved off a paused switch. Someone edited the network's description. Applying the file with the move then exited with 0, though the switch still had the port.

**Cause.** Only a change that took access away, or changed nothing at all, waited for a switch that its tenant had left.

**Fix.** `apply --wait` first reads what its files name. If they put something that exists, or patch in a whole list or a present value, it also waits for that tenant's earlier changes, as a prune does.
A first fix had the API wait for every such change. It was undone, since a put that only enables a port must not wait for a dead switch that its tenant has left. The API's `installed` speaks only of what a change alters, so a client repeats with its idempotency key.

**Cost.** Those reads, and one more change, which alters nothing. After a dead host is evacuated, such files need `--wait-reachable` until it is forgotten.

**Test.** `RepeatedCommandsTest`, which fails without the fix.
