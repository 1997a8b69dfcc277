# A read with `wait=up` could show a disabled, unbound port as up

Status: fixed

**Found by** the tester of the record.

**How it showed.** The port came up, and another client at once disabled and unbound it. The waiting read gave that revision with `up: true`.

**Cause.** The port is read again after the wait, and was shown as up because the wait had found it so.

**Fix.** The read shows the port as it is. If it is down again, the wait goes on.

**Test.** Only the tester's script, which widens the race with a delay of 200 ms. `PortsUpTest.whileAPortFlapsNoWaitEndsEarlyAndEachChangeThatIsReadHasItsEvent` shows that no wait ends early.
