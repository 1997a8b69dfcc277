# A change's `wait=up` ended on a port that had replaced the one written

Status: fixed

**Found by** the tester of the record, in the code.

**How it showed.** A port was deleted and made again while its write waited, or before its retry. Once the new port was up, the answer said `up: true` for the old one, which never was.

**Cause.** The wait goes by names.

**Fix.** If a port has a later revision than the answer, the history tells whether it was deleted since. The wait then gives `up: false`.
Noting the ports' keys as the wait begins was built first. It missed retries, and a replacement just after the write.
At first any cascade beside a put of the port counted as its deletion. A tester showed that with another tenant's, so it must now be of the port's own tenant, or of a network or subnet in that.

**Cost.** A look at the ports' revisions as the wait ends, and at the history since the change if one is later.

**Limit.** A deletion that has left the controller's history goes unseen. Each resource's own `up` is by name, like a read.

**Test.** `PortsUpTest.aWaitIsNotMetByAPortThatHasTakenTheName`, which fails without the fix.
