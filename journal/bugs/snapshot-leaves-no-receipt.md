# A change that only a snapshot has gets no receipt

Status: fixed

**Found by** checking the proofs that a loss needs every witness away.

**How it showed.** In a test. A change was saved while the lower layers were down, a snapshot took it in, and the member restarted. The witness that then returned got no receipt, so an older copy would have gone unnoticed until the next change.

**Cause.** Receipts are made as changes are applied, and a snapshot applies none.

**Fix.** The first batch after a loaded snapshot gets one.

**Cost.** Copies that lack only that batch count as having lost changes.

**Test.** `WitnessedTest.aChangeThatOnlyASnapshotHasGetsAReceiptOnceAWitnessReturns`.
