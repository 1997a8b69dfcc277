# Switches take a removed chassis controller's certificate

Status: fixed

**Found by** a reading of the manual, which admits it.

**How it showed.** OpenSSL verifies the certificate after `tern node remove`, and a switch checks no more than that.

**Cause.** Open vSwitch is given an authority, and no list of revoked certificates.

**Fix.** Open vSwitch reads no revocation list, but OpenSSL honours the name constraints in an authority's own certificate. `tern node remove` signs that again with the node's subject excluded, as `ca.revoking`. Each new key gets a subject of its own, so the name can be used again.
The JDK ignores those constraints, so controllers check them themselves (`RevokedSubjects`).

A running Open vSwitch 3.1 refused the removed key once it had the new file, and took the namesake's. Tern cannot write files on a hypervisor, so the operator copies it, as the command says. A certificate that was deleted by hand cannot be revoked.

**Failed fix.** At first `ca.pem` itself had the exclusions. Its tester found that `wget`, on GnuTLS, then trusted no controller. With `ca.key` stored away, the removal failed halfway and was never made up for. After 680 removals a switch's handshake grew too long. And a revoked member could be added again, and was shut out at the next restart. All four are mended.

**Cost.** The file grows by about 200 bytes for each removal. Past 400, the authority must be replaced.

**Test.** `AuthorityTest.aRemovedControllerIsLetInNowhereThoughItsNameIsUsedAgain`.
