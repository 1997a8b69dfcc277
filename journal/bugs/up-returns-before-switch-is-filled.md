# `tern up` said "Ready" while a switch was empty

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** After switches were killed, `up` started them and returned before they had rules.

**Cause.** It waited for the status's `installed`, which never falls.

**Fix.** It also waits until the status lists none of the switches that it started.

**Test.** `LocalProceduresTest.upReturnsOnlyWhenTheSwitchesThatItStartedAreFilled`, which fails without the fix.
