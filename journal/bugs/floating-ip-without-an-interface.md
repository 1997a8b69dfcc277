# A floating IP was `ACTIVE`, or accepted, though no interface led to its port

Status: fixed

**Found by** the test that races every pair of requests, and the tester of the Neutron driver.

**How it showed.** An association that raced with `remove_router_interface` got a 200, and Tern refused it. A floating IP stayed `ACTIVE` while its router's interface was disabled. So did an interface that a crash of Neutron had left half made.

**Cause.** Neither the refusals nor the statuses looked at the router's interfaces.

**Fix.** Both do.

**Test.** `tests.quick.test_races`, with `detach`. In `test_consistency`: `test_a_floating_ip_is_down_while_its_routers_interface_is` and `test_an_interface_that_neutron_never_finished_is_down`.
