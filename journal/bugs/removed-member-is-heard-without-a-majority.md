# A member that missed a removal listens to the removed member

Status: fixed

**Found by** reading the manual, which said so.

**How it showed.** A member restarted alone. After ten election timeouts any input controller's certificate had a say there, a removed one's too.

**Cause.** The others may all have been replaced while it was away, and a removed name may have been added again. It must follow them.

**Fix.** A member saves the certificates with which it has seen voters (`VoterCertificates`), and takes none of those for a stranger's. Members that join later are told them. Refusing the name instead [was tried](removed-member-keeps-its-say.md), and stopped a cluster that had a majority.

A member that was away learns of the removal from its files. `tern members set` [revokes the certificate in `ca.revoking`](removed-node-drives-switches.md), which goes to every controller with the new cluster file. Before, that file did not help, and only a new authority did.

A member with an old log and old files that hears no other member must still listen. It is then as one whose peer was never removed, and those two are a majority. The lower layers' word would not do: a recovery may have to go on from a removed member's disk.

**Cost.** A removed member needs a new certificate before it can be added again, or lend its disk to a recovery.

**Test.** `LogCertificatesTest.aRemovedMembersCertificateHasNoSayAtOneThatRestartsAlone` and `aMemberThatJoinsLaterLearnsWhoWasRemoved`, `ReplacementTest.aMemberRemembersItsVotersCertificatesAcrossARestart`, and `AuthorityTest`.
