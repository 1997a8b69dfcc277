# A rebooted member said that it was catching up, while the log was in doubt

Status: fixed

**Found by** the manual's run, `testing/manual/run ARCHIVE go_on_from_absent`.

**How it showed.** Two machines were rolled back, and stopped on the chassis layer's evidence. The member with the lost changes rebooted, and said for good that it was catching up.

**Cause.** It rightly takes no entry of that log, so its gate never opened, and the gate's reason came first.

**Fix.** Once a member has proof, the doubt comes first.

**Test.** `NewHistoriesTest.aLogInDoubtDoesNotReplaceTheOneThatHasTheLostChanges`, with a reboot.
