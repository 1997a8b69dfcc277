# `egress_kbps: 500.000` was saved as 500

Status: fixed

**Found by** the tester of the clients and connectors.

**How it showed.** `apply` took the file without a word.

**Cause.** Zeros behind a dot were dropped, but many people part thousands with one.

**Fix.** One to three digits, a dot and three zeros are refused, with both readings.

**Test.** `OperationFilesTest.aDotThatMayPartThousandsIsRefused`.
