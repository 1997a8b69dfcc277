# A long change's kept answer can precede its receipt

Status: fixed

**Found by** a tester, by reading.

**How it showed.** Only in a unit test.

**Cause.** The retry of a long change is answered from the kept answers, after a read barrier. That asks a witness first, and the answer can be found while its entry is still being applied, and so has no receipt.

**Fix.** It awaits a witness afterwards, like any other answer.

**Cost.** One more round trip to a witness for such a retry.

**Test.** `SubmitterTest.soDoesTheKeptAnswerOfALongChange`.
