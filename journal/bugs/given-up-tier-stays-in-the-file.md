# After a release was given up, `tern certs` acted on the wrong tier

Status: fixed

**Found by** a tester of the operator's tools.

**How it showed.** The operator's cluster file still listed the stopped tier. `--renew` skipped the running one, and `--revoke-former` revoked it.

**Cause.** The command went by the file alone, and no step of the manual put the old lists back.

**Fix.** Before it renews, signs anew or revokes, it asks the cluster, and refuses if that uses a node which the file lacks. A cluster that does not answer in 3 s stops nothing. The manual has the step.

**Test.** `CertificateLifeTest.aFileThatLacksARunningControllerRevokesNothing`.
