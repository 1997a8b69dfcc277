# After `ovs-ctl restart`, guests always wait for a controller

Status: fixed

**Found by** a tester who ran a cloud by the manual.

**How it showed.** With the controllers down and nothing changed, the agent logged "no agent saw br-int stop" and sealed the saved rules. All guests of that hypervisor were dark until a controller came.

**Cause.** `ovs-ctl` tells the switch to exit. That deletes its rules and tells the monitors, so the agent took the version's deletion for an edit that it had not read. The tests killed the switch instead.

**Fix.** A deletion alone is no newer version (`TableWatch.seenAll`). It still counts if the switch has paused its notices, since it then tells only of deletions, or if the connection ends between two parts of one.

**Test.** `SavedRulesTest.ifNothingHasChangedGuestsGoOnWithNoController` and `TableWatchTest`. That class, `SavedNumbersTest` and the hypervisor's stories now end the switch as `ovs-ctl` does.
