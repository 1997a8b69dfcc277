# A restore onto other machines never started with TLS

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** With new hosts in the cluster file, `tern certs` said that it had every certificate, and no member could reach another.

**Cause.** It looked only whether each file was there.

**Fix.** It signs a controller's key again if the host or role differs from the cluster file. It does not revive a certificate that a
replacement of the authority has voided, nor turn a switch's into a controller's. The restore's steps name the command.

**Test.** `AuthorityTest.aControllerThatMovesGetsACertificateForItsNewHostAndTheSameKey`, which fails without it.
