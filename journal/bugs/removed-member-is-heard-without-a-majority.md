# A member that missed a removal listens to the removed member

Status: open

**Found by** reading the manual, which said so.

**How it showed.** A member restarted alone. After ten election timeouts any input controller's certificate had a say there, a removed one's too.

**Cause.** The others may all have been replaced while it was away, and a removed name may have been added again. It must follow them.

**Fix.** In part. A member saves the certificates with which it has seen voters (`VoterCertificates`), and takes none of those for a stranger's. Refusing the name instead [was tried](removed-member-keeps-its-say.md), and stopped a cluster that had a majority. A name in the member's cluster file still has a say after a restart.

No rule closes the rest. Take two runs, each seen by a, which has just restarted while b is down. In one, a was away while c was removed, and c's key was stolen. In the other c is still a member.
a's disk is the same in both, and the thief sends what c sends. In the second a and c are a majority, and must elect. Likewise, a member that joined later, or a removal from before 0.7.0, leaves no certificate to know. Replacing the authority closes all of these.

**Cost.** If a name is added again with its old certificate while a member is away, that member hears it only through another member, or once its cluster file lists it.

**Test.** `LogCertificatesTest.aRemovedMembersCertificateHasNoSayAtOneThatRestartsAlone` and `ReplacementTest.aMemberRemembersItsVotersCertificatesAcrossARestart`. What is left has no expected failure, since a test of it would also fail a sound cluster.
