# A member that woke from a long pause proposed changes that had been retried elsewhere long before

Status: fixed

**Found by** the tester of the core.

**How it showed** After a pause of 11 minutes, a change was saved a second time under its expired key, and reopened a closed security group.

**Cause** A request's age was checked only before it was parsed.

**Fix** Just before each try is proposed, `Submitter` refuses a request that is eight minutes old, or 4.5 s old with its client gone. That works at every feature level, and leaves only a pause that begins between the check and the proposal.

**Test** `SubmitterTest.aChangeThatOutlastedItsKeyOrItsClientAtAPausedMemberIsNotSaved`, which failed without the fix.
