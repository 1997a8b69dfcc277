# A witness whose disk is slow at its start forgets what refutes old copies

Status: fixed

**Found by** checking the proofs that a loss needs every witness away.

**How it showed.** Only in a test. A witness took a receipt from an old copy's log before its file was read, and then never showed the one in that file.

**Cause.** A start waits 2 s for the file. What comes later was dropped if the same giver had left a higher receipt meanwhile.

**Fix.** The witness shows both for as long as it runs.

**Test.** `ReceiptFileTest.aReceiptThatASlowDiskYieldsLateIsShownBesideItsGiversLaterOne`.
