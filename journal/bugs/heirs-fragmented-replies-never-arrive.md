# Fragmented replies never arrived after a server's address passed to a new port

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed.** A client kept asking from one UDP port, while the server's port was replaced or its MAC changed. The server answered 300 questions, and no answer of 3,000 bytes arrived.

**Cause.** The client's entry kept the old server's identity, so the new one's replies belonged to no known connection. A whole reply would have taught the entry, but a fragment proves nothing.

**Fix.** An allowed packet of the opener's renews the identity, if it goes straight to the port that has the remote address now. One that goes to an appliance leaves the entry as it is.
The new port still gets nothing through before it has been asked.

**Test.** `SwitchCachesTest.aServersHeirAnswersInFragmentsOnceTheClientHasAskedIt` fails without the fix.
