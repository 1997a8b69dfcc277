# Neutron took a virtual IP at the gateway's address, which got no packets

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed.** A firewall's port listed the gateway's address as a pair, on a subnet with no router. All was `ACTIVE`, but the stand-in router answered for the address.

**Cause.** Only a fixed IP was refused there.

**Fix.** A request that brings a pair and the gateway's address together gets a 400. A port that has such a pair already can still be changed otherwise. At first it could not lose another pair, since Neutron then adds the rest anew.

**Test.** `test_refusals`: `test_ports_and_groups`.
