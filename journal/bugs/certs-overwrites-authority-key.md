# `tern certs` overwrote the authority's key if `ca.pem` was missing

Status: fixed

**Found by** the tester of the operator's tools, as a lead.

**How it showed.** By reading: a folder without `ca.pem` counted as new, so the one copy of `ca.key` was replaced.

**Cause.** Only the certificate was looked for, though every node has a copy of that, and none of the key.

**Fix.** A folder that has the key or any node's certificate is refused, with a message that says where to get `ca.pem`.

**Test.** `AuthorityTest.anAuthorityWhoseCertificateIsMissingKeepsItsKey`, which fails without the check.
