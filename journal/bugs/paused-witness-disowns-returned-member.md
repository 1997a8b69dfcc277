# A witness that missed a member's return weakens its receipts

Status: fixed

**Found by** rebuilding a tester's script, which had shown an unnoticed loss in some runs.

**How it showed.** With TLS, input-1 was removed, and input-0 copied. While the lower layers were paused, input-1 came back with the same certificate, replaced input-0, and saved a change. The copy then served without that change, beside all witnesses. That happened in seven runs of seven, and in none of eight with a new certificate.

**Cause.** The witnesses still took the certificate for removed, and so dropped the opening of its receipts. The copy ignores such a receipt from a removed member.

**Fix.** A witness drops the opening only while a member has said so within 3 s. Members repeat it every 2 s.
Refusing to add a removed certificate again was weighed, and would break removing a member to wipe it.

Such a node still does not follow that leader, which looks just like a thief of the removed key. It needs a restart with the new file.

**Cost.** While a witness hears no member, a removed key can leave a receipt that stops the cluster, until `ca.revoking` is installed. It could already at a witness that had restarted.

**Test.** `WitnessLinksTest.aRemovedMembersReceiptIsKeptWholeOnlyOnceItMayHaveBeenAddedAgain`.
