# A member with no majority told how a group stands from its old state

Status: fixed

**Found by** a tester, as a lead from the code, and then the tester of the core.

**How it showed** With the cluster file's token, `GET /v1/groups/N` got a 200 at a member that was cut off. It said `installed: true` though a switch had restarted empty, or listed a switch as pending that had been forgotten.

**Cause** The route caught up only if it lacked the group. A group never changes, but what it waits for does. With other tokens the answer waited for a barrier, but was worked out before it.

**Fix** The route always catches up first, as every read but the status does.

**Test** `ApiTest.withoutAMajorityCallsAreRefusedButStatusAnswers`. It fails without the fix.

**Cost** With no majority, the status page shows the refusal in place of a group.
