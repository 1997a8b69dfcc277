# Under overload, with a controller of each layer killed, accepted changes took over 10 s

Status: fixed

**Found by** the tester of overload, as a run that came within a second of the limit. It then failed on a busy machine while admission was being mended.

**How it showed.** With the logical layer slowed tenfold and 2,500 clients, changes waited up to 4.5 s to be saved, or up to 11.3 s below the log, where 2.5 s are planned.

**Cause.** Admission sized the backlog by the last second's speed. Slowed layers finish in bursts, and one quick second let in up to 18,000 units where 500 drained in a usual one. It also ended the refusals for a moment, so the flood was forgotten, and the queue grew long again.

**Fix.** An overload is remembered for 6 s. Meanwhile the layers hold what they write in 1.2 s, and no more than their average over 6 s allows, and the queue stays short. A first fix only let a change queue for less when the work below was old. It is kept, but showed no gain: 8.0, 11.4 and 9.3 s.

**Test.** `SlowdownsTest.oneQuickSecondInAFloodLetsInNoMoreThanCanBeWritten` and `whatIsAcceptedIsInstalledInTimeThoughTheLayersSlowDownUnderAFlood`. The runs are in [bound](../bound.md). [A far steeper slowdown](sudden-slowdown-passes-the-bound.md) can still pass 10 s.

**Cost.** For 6 s after a flood, a stall such as an election brings 429s. Layers that take over 1.2 s whatever their load stay below their capacity once a flood has begun, and go on refusing until the load falls; that used to take 2 s.
