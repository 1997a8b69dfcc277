# `tern check` reports broken promises after two recoveries with nothing recorded between them

Status: open

**Found by** the tester of the fixes to the API's answers.

**How it showed.** False `prefix` and `right-answers` findings, though nothing was lost.

**Cause.** Each new history skips keys and addresses by its first group's number. The API tells only the latest, so the replay allocates others.

**Fix.** None. The input controllers would have to keep and list every history's start. `tern check --fetch` between the recoveries records the first.

**Test.** `CheckTest.soTheyAreIfTheRecordNeverSawTheFirst`, which is expected to fail.
