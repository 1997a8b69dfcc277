# A 200 precedes its receipt, and a resumed machine answers from its old state

Status: fixed

**Found by** reading the design of the receipts.

**How it showed.** A sole input controller of 0.6.0 was frozen just after its 200. In five tries of five, no witness had that receipt.
Another was frozen while a twin went on from a copy of its folder and deleted a port. Once it woke, it gave that port to a reader. That stands in for an image with memory; no real one was tried.

**Cause.** Receipts were given up to 10 ms after the answer, and witnesses were asked only every 100 ms or on a new link. A new link was also given a receipt before it was asked, so a machine that had written on could cover the one that refuted it.

**Fix.** Each read, and each answer to a caller's command, waits for one witness to take the newest receipt and show its own (`WitnessBarriers`). The member answers only if its log has them all. That holds for followers too, so a link that survives a rollback no longer matters.
A new link is given nothing until its first answer is judged.

A hearing after a jump of the clock was not built: a machine that resumes need not see one.

**Cost.** One round trip to the nearer of two lower controllers for each read and each 200, shared by all that wait. No switch waits for it. When all lower controllers fall silent, answers stop once for 1.5 s, and then go on unwitnessed.

**Test.** `WitnessedTest.membersThatResumeWithTheirLinksAnswerNothingFromTheOldState`, and `WitnessLinksTest`.
