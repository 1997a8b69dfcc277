# Of a gateway's many external networks, only the first failed over

Status: fixed

**Found by** the tester of clients.

**How it showed.** All 40 uplinks of a gateway lost their link, and 17 networks stayed on it.

**Cause.** The failover searched the agent's complaints, which were cut at 1,000 bytes. Those about uplinks came last.

**Fix.** The note begins with a code of 9 bytes for each uplink that is out of service, and has room for a thousand. The status leaves the codes out, and names three uplinks.

**Test.** `UplinksTest.everyUplinkOfATrunkIsReported`.

**Cost.** An input controller of 0.4.0 shows the codes in its status.
