# A command that was frozen saved its change twice

Status: fixed

**Found by** a tester of the edges of the core.

**How it showed.** `tern apply` enabled a port, and the answer was lost. Its machine was frozen for 11 minutes, and woke with its clock where it had been. The retry rightly got a 408. The command moved its deadline, and enabled the port again, though an operator had disabled it meanwhile.

**Cause.** `Failover` took every 408 for a difference of clocks, also when an earlier try was in doubt.

**Fix.** It learns a controller's time only while no try is in doubt, and keeps that time, not a difference that a step of its own clock would spoil. After that the deadline stands. Once every controller has called it late, the command exits with 4.

**Cost.** A command whose clock is over 9 minutes behind, and whose first try is lost, now exits with 4.

**Test.** `TernClientTest.theDeadlineOfAChangeInDoubtIsNeverMoved`.
