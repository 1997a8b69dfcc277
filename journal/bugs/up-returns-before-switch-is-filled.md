# `tern up` said "Ready" while a switch was empty

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** After switches were killed, `up` started them and returned before they had rules.

**Cause.** It waited for the status's `installed`, which never falls.

**Fix.** It also waits until the status lists none of the switches that it started.

**Test.** `LocalProceduresTest.upReturnsOnlyWhenTheSwitchesThatItStartedAreFilled`, which fails without the fix.

**The first fix was wrong.** It waited until those switches were not listed at all. The tester of the fixes gave a bridge a second tunnel port, and `up`
gave up after three minutes and stopped every node. It now waits only for the reasons that pass by themselves: `upDoesNotWaitForARemarkOnAFilledSwitchToGo`.
