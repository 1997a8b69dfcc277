# A port that was given to another instance kept the former one's open flows

Status: fixed

**Found by** the tester of [the fix for metadata](next-instance-gets-former-metadata.md).

**How it showed.** A port's `instance_id` was replaced. With no ingress rule, the new guest got 10 of 10 datagrams of an old flow. A port that was deleted and made again got none.

**Cause.** The other end vouches for the same port, as it must after a migration. A floating IP kept its zone, and vouched too.

**Fix.** A port counts the instances that have left it, and that count changes the identity by which peers and gateways know it. Its floating IP gets a new zone.
A hash of the id needs no stored count, but would have changed every identity at the upgrade, and when a running guest first gets an id.

Flows from address pairs [have a fix of their own](flows-of-a-pair-pass-to-its-heir.md). A balancer's client knows only the balancer. So a member's next instance may answer a client that had called, if its own ingress rules allow that call. It would get that client's next request anyway.

**Cost.** Five more stored bytes for such a port. Like the new seat, it takes effect at feature level 8.

**Test.** `OpenersTest.aPortsNextInstanceInheritsNoFlow`, which fails without the fix, with a floating IP and with none.
