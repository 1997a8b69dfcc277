# Replacing two of three members at once hung for two minutes

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** `tern members set` took no step, and exited with 4. The newcomers waited for members that were running.

**Cause.** A newcomer's cluster file lacked both leavers, and theirs lacked it. So it heard no majority, and its gate stayed shut.

**Fix.** A roster says whether the gate is shut. The leader refuses to add a newcomer that lacks proof and is listed with too few running members, and says to replace one at a time.

**Test.** `ReplacementTest.replacingMostMembersAtOnceIsRefusedAndOneAtATimeWorks`.
