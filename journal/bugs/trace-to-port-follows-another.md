# A trace to a port said `delivered`, for another port with the same address

Status: fixed

**Found by** the tester of the clients.

**How it showed** `trace web db` was delivered, though `db` was on an unconnected network.

**Cause** The port's name was turned into its address, and forgotten.

**Fix** If the packet ends at another port that has that address, the verdict is `dropped`, and the reason names that port.

**Test** `TrueAnswersTest.aTraceToAPortIsNotDeliveredToAnotherOfItsAddress`, which failed without the fix.
