# Two Neutron requests at once could put a 17th port on a virtual IP

Status: fixed

**Found by** a developer, while adding [the locking reads](deleted-floating-ip-keeps-forwarding.md).

**How it showed.** Both got a 200, and Tern refused one port.

**Cause.** The count of such ports was read without a lock.

**Fix.** Each virtual IP has a revision in a table of the driver's. A transaction raises it, and so learns how many others have committed since its snapshot. If those could have filled the address, Neutron repeats the request.
A locking read was tried first. It covers every address pair of the cloud, so 24 updates met 29 deadlocks, and took four times as long.

**Cost.** A migration of Neutron's database. Ports that join one address commit in turn. At first every change of such a port counted, which made those of a full address up to six times slower.

**Test.** `test_races`: `test_only_one_of_two_ports_gets_a_virtual_ips_last_place`.
