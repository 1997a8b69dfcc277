# `tern certs` said that a node had its certificate, though that was void

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** A node left the cluster file, the authority was replaced, and a resize used the name again. The command exited with 0, and the node could reach nobody.

**Cause.** A certificate that the new authority has not signed stays void on purpose, since its key may be stolen. Nothing said so.

**Fix.** The command refuses, and says to delete the file, which gives the node a new key.

**Test.** `AuthorityTest.aReplacementKeepsEveryLinkAndVoidsAFormerNode`.
