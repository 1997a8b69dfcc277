# `members set` failed if a member crashed meanwhile

Status: fixed

**Found by** the manual's run, `testing/manual/run --kill 5 grow`.

**How it showed.** The leader was killed as the command began, and its unit restarted it. The command said that it was not running, and exited.

**Cause.** Any objection was final after 3 s, which is less than a restart on a busy machine. The first guess was that the run gave the command again too early. But an operator cannot time a crash.

**Fix.** No objection counts for 10 s after an input controller has fallen silent.

**Test.** `ReplacementTest.aGrowthWaitsForAMemberThatRestarts` (`tools/mutants 1 awaiting-a-restart`), and that run.

**Cost.** A request that is wrong is refused up to 10 s later, just after a member has stopped.
