# Switches take a removed chassis controller's certificate

Status: fixed

**Found by** a reading of the manual, which admits it.

**How it showed.** OpenSSL verifies the certificate after `tern node remove`, and a switch checks no more than that.

**Cause.** Open vSwitch is given an authority, and no list of revoked certificates.

**Fix.** Open vSwitch reads no revocation list, but OpenSSL honours the name constraints in an authority's own certificate. `tern node remove` signs `ca.pem` again with the node's subject excluded. Each new key gets a subject of its own, so the name can be used again.
The JDK ignores those constraints, so controllers check them themselves (`Revocations`).

A running Open vSwitch 3.1 refused the removed key once it had the new file, and took the namesake's. Tern cannot write files on a hypervisor, so the operator copies it, as the command says. A connection that is already open stays, and so does a certificate that was deleted by hand.

**Cost.** `ca.pem` grows by about 200 bytes for each removal.

**Test.** `AuthorityTest.aRemovedControllerIsLetInNowhereThoughItsNameIsUsedAgain`.
