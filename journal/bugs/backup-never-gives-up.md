# `tern backup` starts again without end if each download is cut

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** Behind a proxy that cut each download after a second or more, the command made 88 tries in 200 s and went on.

**Cause.** An arriving answer renews the client's deadline, and did so for tries that then broke off too.

**Fix.** It renews the deadline only until more answers have broken off than there are input controllers.

**Test.** `TernClientTest.anAnswerThatBreaksOffEachTimeIsGivenUp`.
