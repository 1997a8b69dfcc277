# Under Neutron 29, isolated ports reached each other

Status: fixed

**Found by** a trial of later Neutrons.

**How it showed.** With the service plugin `pvlan`, two isolated ports were `ACTIVE` and answered each other's pings.

**Cause.** The driver listed what it refused, by Neutron 21's tables. The manual's `pip install --no-deps` passes over the pinned release.

**Fix.** It lists what it knows instead, and does not start beside another release, service plugin or extension driver.

**Test.** `test_setups`. It runs in Neutron 26 and 29 too, and a real 29 with `pvlan` was seen to refuse its start. Of ML2's own extensions, only known ones are offered.

**Since then** the driver knows the plugin `pvlan`, starts beside it, and refuses a private VLAN with a 400. `SetupTest.test_no_network_becomes_a_private_vlan` runs on Neutron 29.
