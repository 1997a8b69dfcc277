# A node that is removed between `sign` and `retire` keeps a valid certificate

Status: fixed

**Found by** reading the code.

**How it showed.** In a test, OpenSSL took the node's certificate of the old authority against the new `ca.revoking`.

**Cause.** An authority's exclusions are signed with its own key, and `sign` overwrote the old authority's.

**Fix.** `sign` keeps that key as `ca.key.former`, and `retire` deletes it. While a trusted authority's key is missing, the commands no longer say that `ca.revoking` voids the certificate.

**Test.** `AuthorityTest.aNodeRemovedInMidReplacementLosesTheCertificatesOfBothAuthorities`.
