# A trace from outside said that ARP for a floating IP is dropped

Status: fixed

**Found by** a trial of the manual's promises, before any release had `--from`.

**How it showed.** `tern trace PORT --from IP --arp` printed "dropped: it would go back to port p, which sent it", though the gateway answers such a request.

**Cause.** A trace from outside always builds an IP packet, whatever the protocol.

**Fix.** The API refuses `arp` beside `from`.

**Test.** `TrueAnswersTest.aTraceFromOutsideGivesNoVerdictOnArp`.
