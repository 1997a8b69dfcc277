# The first renewed certificate stuck, even if it was wrong

Status: fixed

**Found by** reading.

**How it showed.** Within 90 days of the end, a controller took up a pair with its name from another authority, or for another host. The end was then far off, so it never read the files again. Open links hid that until a peer restarted.

**Cause.** `TlsWatch` checked the name, the dates and the key, but not the signer or the host. It logged no error.

**Fix.** A certificate must have the old one's hosts, be signed by an authority that the process has trusted since its start and that is still in `ca.pem`, and not be revoked. The files are watched on after a renewal. A problem that lasts for two readings is logged.
One with the same key and signer is now taken at any time. Another key or signer still waits for a restart or the last 90 days, as replacing the authority needs.

**Test.** `CertificateLifeTest.aWrongRenewalIsNamedAndNotTakenUp`.
