# A repeated `drain --wait-up` succeeds while its ports are down

Status: fixed

**Found by** the tester of the clients and connectors.

**How it showed.** The first run exited with 5, and the second with 0 at once.

**Cause.** The repeat finds an empty switch, and so knew no ports to wait for.

**Fix.** It finds the change that took the last ports away in the switch's events, and waits for those. I first meant to wait for every port of the targets, but one stopped guest there would then fail each drain of an empty switch. A change that has left the history is not found.

The first version took the switch's last event, whatever it was. The tester of this fix hid the drain behind a port that was made and deleted, and had it wait for a disabled port.

**Test.** `RepeatedCommandsTest`.
