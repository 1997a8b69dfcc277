# Under Neutron, a group that Tern's ports still used was emptied, or kept revoked rules

Status: fixed

**Found by** a tester of the clients, in 0.8.0.

**How it showed.** Eight ports moved from one group to another at once, and some lost up to half a second of pings.
After a restore of Neutron's database, guests that it had lost went dark for good when their group's last known port was deleted. With no known port, a deleted rule stayed in force.

**Cause.** The driver knew a tenant's copy of a group or router only by Neutron's ports. With none left it deleted the copy, and when Tern refused that, it kept the rules that were "still wanted", which were none. Nor did the group's marks reach that tenant.

**Fix.** While Neutron has the group or router, a copy that cannot be deleted is kept as Neutron has it. Its marks also go to the tenants that have such a refusal. A comparison does not spare it, since it is no sign of lost data.

**Test.** The first two of `test_copies`.
