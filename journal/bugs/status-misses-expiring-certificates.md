# The status did not warn of a switch's expiring certificate, nor of the answering node's

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed** The logs and the metric warned, and `tern status` did not.

**Cause** The warning came only from the certificate of a node that was probed.

**Fix** The answering node adds its own. A chassis controller's `/status` gives the first switch whose certificate ends soon, by its key, since that page needs no token and names no switch; the input controller puts the name to it.

**Test** `CertificateLifeTest.anEndIsAnnouncedAndNamedAndASwitchCannotPassForAnother`, which failed without the fix.
