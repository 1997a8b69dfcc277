# `trust-disk` answered 200 where it had done nothing

Status: fixed

**Found by** the tester of the operator's tools, as a lead.

**How it showed.** At a member that was not waiting, the call succeeded. An operator could believe that a new history had begun, and that all
tokens were void.

**Cause.** The answer did not depend on what was done.

**Fix.** Such a member answers 400. The manual has the call sent to each waiting member, and the first can end the wait of the rest. So it still
succeeds for ten minutes after a new history has begun, and so does a retry.

**Test.** `ReplicatedLogTest.trustingAMemberThatHasALeaderIsRefused`, which used to expect success.
