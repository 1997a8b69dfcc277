# `diff` and `repair` overlooked a tenant that an operator had made

Status: fixed

**Found by** the tester of the Neutron driver.

**How it showed.** After a restore of Neutron, its floating IP answered through `repair --delete`. And one external network without the label `neutron/project` ended every comparison.

**Cause.** The comparison visited only projects with a network, and tenants with the driver's label.

**Fix.** It also visits each tenant that has a labelled resource, and needs no project's label.

**Cost.** A comparison lists the labelled resources twice.

**Test.** `test_operator`: `test_a_repair_deletes_nothing_unasked_and_misses_nothing_when_asked`.
