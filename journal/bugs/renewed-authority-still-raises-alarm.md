# The warnings went on after the authority was renewed

Status: fixed

**Found by** a tester of use in the field.

**How it showed.** After `tern certs --renew`, the status still advised it for the authority, and the alert's metric kept the old date.

**Cause.** Two places read the authority's end once, at the start.

**Fix.** `TlsWatch` notes the end whenever `ca.pem` changes, and the status asks that.

**Test.** `CertificateLifeTest.soTheyDoTheAuthoritysAndLongBeforeTheEnd`.
