# In the middle of an upgrade, admission did not see that the switches were slow

Status: fixed

**Found by** the tester of [the fix for a slow new tier](old-tier-hides-overload.md).

**How it showed.** Both tiers ran, and the switches ran 0.2% of the time, which is far less than the guarantee asks of them. Changes took 20 to 25 s with no 429, in four runs of four. With the old tier stopped they were held back, and took at most 7.2 s.

**Cause.** Admission took what the newer tier had computed, and not what it had written.

**Fix.** What a newer replica has written counts once it has taken its switches over and is over 1.2 s behind. With eight such switches the slowest change took 9.3 s beside the old tier, and 10.5 s without it, in one run each.
An earlier fix (`ab71d3c8`) counted it however little it was behind. That drew 14,799 refusals in a large upgrade with no fault, and was undone. No upgrade of that size has been run with this one.

**Cost.** An upgrade whose new tier writes over 1.2 s late holds changes back.

**Test.** `ChassisProgressTest.switchesThatANewerHasTakenOverCountOnceTheyAreLate`.
