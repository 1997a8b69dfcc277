# `tern backup` starts again without end if each download is cut

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** Behind a proxy that cut each download after a second or more, the command made 88 tries in 200 s and went on.

**Cause.** An arriving answer renews the client's deadline, and did so for tries that then broke off too.

**Fix.** After a few tries have broken off, that time is taken back at each break. The first version stopped renewing instead, and the tester of this fix saw it drop a third download that was still arriving.

**Test.** `TernClientTest.anAnswerThatBreaksOffEachTimeIsGivenUpButNotWhileItArrives`.
