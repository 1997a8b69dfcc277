# A short audit failed when no wait had run out

Status: fixed

**Found by** the first run of the short audit for CI.

**How it showed.** Every promise held, but the audit said that it had missed the corruption `wait_for_nobody`, and failed.

**Cause.** Corrupted evidence went only to those parts of the judge that had spoken to its promise before. If the run had never tried that promise, it went to none.

**Fix.** It then goes to every part. The same evidence, judged again, had that corruption caught.

**Test.** The audit in `tools/black-box-tests`, in which a wait seldom runs out.
