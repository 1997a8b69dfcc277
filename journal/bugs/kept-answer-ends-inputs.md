# One tenant's long answer, kept for its key, ends the input controllers

Status: fixed

**Found by** the tester of the fixes of memory.

**How it showed.** A tenant had 380 groups of 1,000 rules that named a group with a long name. Two changes of 35 KB, each with an idempotency key, ended an input controller with a heap of 1 GB. It ended again at its restart.

**Cause.** A room that was not yet full took an answer of any length, here 195 MB, in three copies. The next change encoded all of its answer only to measure it.

**Fix.** Measuring stops at the limit, and the buffers shrink again. From level 8, an answer of over 32 MiB is given and kept without its resources. Below that level it is still kept whole, since older members must come to the same state.

**Test.** `AnswersTest.aVeryLongAnswerIsKeptWithoutItsResources`.
