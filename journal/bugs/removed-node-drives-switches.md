# Switches take a removed chassis controller's certificate

Status: open

**Found by** a reading of the manual, which admits it.

**How it showed.** OpenSSL verifies the certificate after `tern node remove`, and a switch checks no more than that.

**Cause.** Open vSwitch is given an authority, and no list of revoked certificates.

**Fix.** Not tried beyond [the controllers](removed-node-is-still-heard.md). `tern node remove` says that only replacing the authority voids the key.

**Test.** `AuthorityTest.aRemovedChassisControllerIsNotLetInByOpenSsl`, which is expected to fail.
