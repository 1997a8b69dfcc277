# A controller started with a key that was not its certificate's

Status: fixed

**Found by** trying 0.7.0 as operators run it.

**How it showed.** It linked to nobody, and logged only "General OpenSslEngine problem". So did one whose certificate was not valid yet.

**Cause.** The start checked only the certificate's end.

**Fix.** `OwnCertificate` signs with the key and verifies with the certificate, and checks both dates. The first version refused every right key: Netty's reader gives Bouncy Castle's kind, which the JDK's signer does not take.

**Test.** `LauncherTest.aNodeWhoseTlsFilesCannotWorkSaysWhy`.
