# At a member that had been away, a tenant's revert lifted a quarantine

Status: fixed

**Found by** two testers, in 0.8.0.

**How it showed.** A tenant deleted its port. While one member was down, an operator put the port back, locked it and deleted it. The tenant's revert at that member bound it again, enabled and unlocked.

**Cause.** A leap holds only the difference between its ends, so what came and went inside leaves no trace. The plan refused only if the deletion that it saw was itself in the leap.

**Fix.** The search says when it meets a leap. A guest or a tenant comes back only if its latest form was seen after every leap. Otherwise the answer is a 410.

**Test.** `RevertPlanTest.soMayWhatCameAndWentWhileAMemberWasAway`, and `RevertModelTest`.
