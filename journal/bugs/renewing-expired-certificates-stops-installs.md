# Renewing expired certificates by restarts stopped installs for 45 s

Status: fixed

**Found by** letting a running cluster's certificates expire.

**Cause.** A controller read its certificate only at its start. Once restarted, it could link to no peer that still had an expired one.

**Fix.** [It takes up a renewed certificate by itself](../certificates.md#renewing-with-no-restart), and keeps its open links.

**Test.** `CertificateLifeTest.controllersTakeUpRenewedCertificatesWithNoRestart`. Its certificates are about to expire. [A run with expired ones](../full-disks.md#tests) went well too.
