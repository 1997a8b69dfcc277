# After a restore, a revert cut off guests with no --force

Status: fixed

**Found by** two testers, in 0.8.0.

**How it showed.** While switches awaited adoption, `tern delete` was refused and the revert's dry run said that it needed `--force`. The revert itself deleted and moved the ports without.

**Cause.** Reverts went straight to the log, which does not know of guests that go unseen. Only plain changes were tried out first.

**Fix.** Both go through `ChangeRoutes.submitGuarded`.

**Test.** `PuttingBackTest.aRevertSparesTheGuestsThatAPlainChangeDoes`.
