# A Neutron server that hung within a request held up other projects' requests

Status: fixed

**Found by** the tester of the driver's fixes.

**How it showed.** At the ninth pause of one server, another project's request to the other server hung for 20 s and more.

**Cause.** The [locking reads](deleted-floating-ip-keeps-forwarding.md) also lock the gaps where a port has no row, and others insert there.

**Fix.** Once a request begins its last reads, MariaDB ends its transaction after 3 s of silence. Neutron repeats the request when it wakes.

**Cost.** Two more statements for each transaction that leaves a mark. MySQL has no such setting.

**Test.** `tests.quick.test_races`: `test_a_server_that_hangs_before_its_commit_loses_its_locks`.
