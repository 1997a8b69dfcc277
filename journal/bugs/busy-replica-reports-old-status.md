# A busy chassis controller went on saying that it served switches that it had handed back

Status: fixed

**Found by** `BusyTwinsTest`, which failed in 8 seeds of 20, and in 4 with 0.4.0.

**How it showed.** Both twins' status and `tern_chassis_switches` said that they served the same 200 switches, for up to a second. The rules were right.

**Cause.** The status was renewed at every fifth tick, and a busy replica ticks seldom.

**Fix.** It is also renewed when the twin's word changes.

**Failed fix.** The test was given a second more. It has its first form again.

**Test.** `BusyTwinsTest.aBusySurvivorReadsFewTablesAndStarvesNoSwitch`, which passes in 20 seeds of 20.
