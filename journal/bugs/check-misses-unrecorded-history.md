# `tern check` reported broken promises after two recoveries with nothing recorded between them

Status: fixed

**Found by** the tester of the fixes to the API's answers.

**How it showed.** False `prefix` and `right-answers` findings, though nothing was lost.

**Cause.** Each new history skips keys and addresses by its first group's number. The API told only the latest, so the replay allocated others. Nor could the checker tell whether its record
ended where the old history did.

**Fix.** From feature level 6, `HistoryStarts` keeps each history's first group and the group that it follows, and `GET /v1/groups` lists them. The record takes them all.
If it lacks groups from before one, or one is a restore, `tern check` says that it cannot judge and exits with 2, as it now does if the history has moved past the record's end.
Recorded groups that a recovery lost are a `saved` finding.

**Test.** `LocalProceduresTest.aLoadAndTheCheckGoOnAfterTwoRecoveriesThatLostNothing`, and `CheckTest.aRecordThatLacksWhatCameBeforeANewHistoryGetsNoVerdict` and `groupsThatANewHistoryLacksAreFound`. All fail without the fix.

**Cost.** A section in the snapshot, with the latest 1,000 starts. A recovery below level 6 is in no list, and is followed as before.
