# Under Neutron, a deleted router could keep its outside address

Status: fixed

**Found by** a tester of the Neutron driver, in 0.8.0.

**How it showed.** A project took a dual-stack network off its router, IPv4 first, and deleted the router. Tern kept it, so another project's floating IP at that address was in `ERROR`.

**Cause.** A router or group is a copy in the tenants that use it, and its marks go to those after the commit. When its last use had gone, it left only if something in Tern still named it.
An IPv6 or disabled interface holds a router that no subnet names, and an SR-IOV port holds a group that no port names.

**Fix.** The transaction that deletes an interface or a membership marks the copy for that port's tenant. An external network's subnets likewise leave when its last guest gets a `network:` owner.

**Test.** The last three of `test_leftovers`.
