# A removed input controller's certificate could read and write any switch

Status: fixed

**Found by** the tester of the known bugs.

**How it showed.** After input-2 was replaced and everything restarted, `ovs-ofctl` with its key read a switch's rules and added one.

**Cause.** Open vSwitch checks only the authority and the certificate's purpose, and every controller's was good for a client.

**Fix.** Input and logical controllers' certificates now have "any purpose" in place of "client". Java, and so every release of Tern, lets
that dial. OpenSSL asks for the client's purpose by name, and refuses. So no hypervisor changes, where a second authority would have had to
reach them all. `tern certs` signs existing keys again in this way.

A certificate that an earlier release made keeps its power until the authority is replaced, as does a former chassis controller's. Nothing else
reaches Open vSwitch, which reads no list of revocations. A removed member's say in the log is as it was: it has none once the others have restarted with
a file that lacks it, except at a member that has long been without a majority, since its disk may be the best that is left.

**Test.** `AuthorityTest.onlyAChassisControllerIsLetInByOpenSsl`, which fails with the client's purpose.
