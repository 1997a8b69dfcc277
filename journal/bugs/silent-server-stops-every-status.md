# One silent Neutron server stopped the statuses of all projects

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed.** One of two servers was paused within an update of a port, whose guest then stopped. Another project's new port was up in Tern, and two minutes later still `DOWN` in Neutron. Nova heard nothing.

**Cause.** Each server writes statuses on one thread, in order. That waited for the silent request's lock on the port, and Neutron repeats a wait that runs out.

**Fix.** A write that takes over a second goes on by itself (`SlowWrites`), and the others pass it. Its resource is looked at again afterwards, and keeps a mark until then. Up to 32 writes can wait so. To end every idle transaction of Neutron's was not chosen: that would also end slow requests of a busy server.

**Test.** `tests.quick.test_liveness`: `test_a_row_that_a_silent_server_has_locked_holds_up_no_other_status`, which fails without the fix.
