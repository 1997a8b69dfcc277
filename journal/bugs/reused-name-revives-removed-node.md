# A removed node is heard again once its name is given to another

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** A hung chassis controller was removed, `ca.revoking` was installed everywhere, and a new machine took the name. When the old one woke, it was fed every change.

**Cause.** Controllers read `ca.pem` only at their start, though the manual asked for no restart. Until then they refused a removed node only by its name.

**Fix.** A controller reads that file's revocations every second (`RevocationWatch`), and closes links to other controllers that they name.

**Cost.** One small read a second, on a thread of its own.

**Test.** `LogCertificatesTest.aRunningControllerClosesALinkOnceItsAuthorityRevokesTheCaller`.
