# An open port whose guest changes its MAC gets no answers at its own address

Status: open

**Found by** tempest's `test_port_security_macspoofing_port`, under real Nova and Neutron 29, at `a23d1c54`.

**How it showed.** A guest gave its second NIC another MAC, and kept that port's address. Its pings then failed, as they should. With port security turned off they should pass again, and did not.

**Cause,** by reading. Frames for a port's own address are [readdressed to its registered MAC](../floods.md#what-is-left), even if the port is open. The guest no longer listens to that. No packet was traced.

**Fix.** None was tried. An open port's own address could be asked for, as announced ones are. Until then, give the port the new MAC too.

**Test.** `EthernetTest.anOpenPortsGuestIsAnsweredAfterItHasChangedItsMac` is expected to fail. That scenario fails `tests.nova.test_tempest`, which CI does not run. It is not marked so.
