# Under Neutron, a migration off a host with a dead uplink unbound the guest

Status: fixed

**Found by** a tester of the clients, in 0.8.0.

**How it showed.** A VLAN guest's host lost its uplink's link. At the migration's first step its binding failed, and it stayed dark after the migration was given up and the link was back.

**Cause.** Neutron binds a port again at each change of its profile, and the driver judged that as a first binding. Nothing tried a failed one again.

**Fix.** A port that is up on that host binds whatever its uplink. A comparison tries failed bindings again.
The first try asked only whether Tern had the port on that host. But a pass often delivers the host before Neutron binds, so new ports then bound too.

**Test.** `test_providers.test_a_running_guest_stays_bound_while_its_host_lacks_the_uplink`.
