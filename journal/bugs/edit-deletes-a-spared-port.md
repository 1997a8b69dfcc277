# After a restore of Neutron, an operator's edit deleted a port that the comparison had spared

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed.** Neutron lacked 26 ports, and the driver logged that it deletes none. A label on one of them had it deleted, under its running guest.

**Cause.** Somebody else's edit left the same mark as a change by Neutron, and a stray with such a mark counts as deleted by Neutron.

**Fix.** Such a mark spares strays. If the edit was a `put`, which may have made one, a comparison follows at once, and deletes it only within `max_strays`.

**Test.** `tests.quick.test_operator`: `test_an_edit_deletes_no_stray_that_a_sweep_would_spare`, which fails without the fix.
