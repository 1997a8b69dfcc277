# A guest that filled the connection table shut other tenants out for days

Status: fixed

**Found by** the authors, who listed it as a limit.

**How it showed.** With the agent paused, one tenant filled the table. No other could open a connection afterwards.

**Cause.** The agent only limited what a greedy port opened next. Abandoned connections stay for days.

**Fix.** If the table is over 31/32 full, the agent deletes the connections of the greedy port that has most.

**Test.** `NoisyNeighbourTest.aPortThatFillsTheTableBeforeItIsCountedMakesRoomForOthers`, which fails without the fix.

**Cost.** That port loses its connections. Others are still refused from the moment that the table is full until it has been counted.
A standing limit would prevent that, but [makes Linux slow](../ordinary-hypervisors.md).
