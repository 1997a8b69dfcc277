# `members set` failed if a member crashed meanwhile

Status: fixed

**Found by** the manual's run, `testing/manual/run --kill 5 grow`.

**How it showed.** The leader was killed as the command began, and its unit restarted it. The command said that it was not running, and exited.

**Cause.** Any objection was final after 3 s, which is less than a restart on a busy machine. The first guess was that the run gave the command again too early. But an operator cannot time a crash.

**Fix.** No objection counts for 10 s after an input controller has fallen silent.

Two more faults were suspected. A leader that hangs does not hold the command for its two minutes, since a silent link closes after 3 s: a fix was built, and removed when
`aChangeGoesOnAtTheNextLeaderIfItsLeaderHangs` passed without it. And the refusal of a newcomer that can get no proof read one link's roster, which may be the idle one of two. It now reads the latest; no run showed that fault.

**Test.** `ReplacementTest.aGrowthWaitsForAMemberThatRestarts` (`tools/mutants 1 awaiting-a-restart`), and that run.

**Cost.** A request that is wrong is refused up to 10 s later, just after a member has stopped.
