# A rule that went with its address group stayed in Tern

Status: fixed

**Found by** the tester of the Neutron driver.

**How it showed.** An address group was deleted while a rule that named it was added. Neutron listed no rule, and pings passed. In the same way, a subnet's deletion left a new port with no address in Neutron, and its old one in Tern.

**Cause.** The database's cascade deleted rows that Neutron had never loaded, so no listener saw them.

**Fix.** Before any deletion, the driver follows the schema's cascading foreign keys into the tables that it watches, and notes those rows under a lock.

**Test.** `tests.quick.test_races`, with `delete offices` and `delete subnet`.
