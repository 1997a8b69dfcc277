# After exit 5, a rerun that had nothing left to send exited with 0

Status: fixed

**Found by** the tester of the clients, and for `drain` also the tester of the operator's tools.

**How it showed.** `delete -f`, `apply --prune` of an emptied file, and `drain`, each with `--wait`, took a port off a paused switch and exited with 5.
Run again, each exited with 0, though the switch still had the port.

**Cause.** [The earlier fix](rerun-says-installed.md) made a write that changes nothing wait. These reruns send no write.

**Fix.** With `--wait`, such a command sends an empty patch of its tenants. Where the tenant is gone, or is not known as in a drain, it waits until the status calls
everything installed that was saved before. Finding the first run's group in the audit trail was rejected: the trail may have gaps, and does not say which switch a port left.

**Test.** `RepeatedCommandsTest` failed without that.

**Cost.** Draining an empty switch with `--wait`, or deleting what is gone with its tenant, exits with 5 while any earlier change waits for any switch.
