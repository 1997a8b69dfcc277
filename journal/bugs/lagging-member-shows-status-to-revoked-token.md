# A lagging member showed the status to a revoked token

Status: fixed

**Found by** a review of the promises of 0.7.0. The manual stated it.

**How it showed.** A member that had yet to apply a revocation served `/v1/status` and `/v1/members` to the token, though the others were well.

**Cause.** Those calls must work with no majority, so they took no read barrier.

**Fix.** With an issued token they take one. If that fails or takes half a second, the member asks the others, and refuses if one that serves has a later group.

The rest is a limit. To a member that hears nobody, two runs look alike: in one the others are dead, and in the other they have revoked the token. An operator needs the status in the first. Taking only the cluster file's token then would close it, but would hand that token to everybody who is on call, and it cannot be revoked.

**Test.** `LaggingMemberTest.theStatusIsRefusedToATokenThatTheOthersHaveRevoked` and `ReturningMemberTest.withNoMajorityAnIssuedTokenStillReadsTheStatus`.
