# The manual's replacement of an input controller failed if that one led

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** `tern members set` said at every run that the newcomer was not running, or could not reach the leader.

**Cause.** Each is missing from the other's cluster file, so neither dials, and only the leader can catch a newcomer up.

**Fix.** A leader that is to be removed, and does not hear a newcomer, first hands over to a member that stays.

A leader of an earlier release cannot, as `testing/manual/run` showed in the middle of an upgrade. At first the manual had such a member stopped.
In 0.5.0 an upgraded member stands for election, once it hears a newcomer that knows it and not that leader. Later releases never meet such a leader, and lack that code.

**Test.** `ReplacementTest.theLeaderIsReplacedByAMachineThatDoesNotKnowIt`, which fails without it (`tools/mutants 1 leaving-the-lead`).
