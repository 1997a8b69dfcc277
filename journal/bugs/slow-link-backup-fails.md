# `tern backup` could not succeed over a slow line

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** It began a download at each of three members, which shared the line, and gave all up after a minute.

**Cause.** The client took an answer that was arriving for silence.

**Fix.** Arriving bytes put off both the next try and the end of the client's patience. A backup's member also gets 15 s to begin, so that one backup
does not weigh on several.

**Test.** `TernClientTest.anAnswerThatIsArrivingIsNeitherAskedForAgainNorGivenUp`, which fails without the fix.

**Cost.** A backup whose first member is paused begins 15 s later.
