# Two requests together made what Tern cannot hold

Status: fixed

**Found by** the tester of the Neutron driver.

**How it showed.** A port and a stateful IPv6 subnet that were made at once both got a 201, and the port stayed in `ERROR`.

**Cause.** Each was judged in its own transaction's old view.

**Fix.** The [locking reads](deleted-floating-ip-keeps-forwarding.md).

**Test.** `tests.quick.test_races`, with `make subnet6`.
