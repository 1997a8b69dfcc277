# A few general restarts put healing off for minutes

Status: fixed

**Found by** a trial of healing.

**How it showed.** After other faults, all logical and chassis controllers were paused five times for 1.6 s. Then one of each died. After 70 s their shards still had one replica, though 60 s are promised.

**Cause.** A node with three absences got no second replica until its doubled wait was over, which takes up to 21 minutes. That held even if every node had them.

**Fix.** Such a node takes a lost one's place once it has been heard for 30 s. Steadier nodes still go first, and then those furthest from the twin.

**Test.** `PlannerTest.aLostNodeIsReplacedWithinAMinuteThoughAllOthersWereOftenAway`, which failed without the fix.
