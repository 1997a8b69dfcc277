# Abandoned tries kept every large change out of an idle cluster

Status: fixed

**Found by** a tester of the core, in 0.8.0.

**How it showed.** Twelve tenants each moved a subnet of 2,000 ports, hung up after 0.3 s, and retried with the same key. Three got through in 35 s. A patient tenant on another switch got only 429s, and so did an operator who disabled 150 ports.

**Cause.** Each try was deferred and got a ticket, which every input controller kept for 4.1 s. Nothing said that its client had left. So each dead ticket got a turn, which held the budget for 250 ms, and cost its tenant nothing.

**Fix.** From level 10, the controller that holds a try withdraws its ticket through the log, as soon as the client leaves or has any answer. That also frees a turn that ended as a replay. An unused turn counts against its tenant's rank, also one that a dead controller lets lapse.

**A fix that was too little.** At first only the time for which a turn was held counted. A client that leaves just as its verdict is on the way holds it for no time, and at 1,000 tries a second the patient tenant of the model still got nothing in 15 s. So every withdrawal costs 10 ms more.

**Not built.** A retry does not inherit its ticket's place. Turns go only to clients that are there, so the impatient ones get through without that.

**Test.** `LargeChangesTest.clientsThatHangUpAndRetryGetThroughAndHoldNobodyUp` and `turnsThatGoUnusedCountAgainstTheirTenant`.
