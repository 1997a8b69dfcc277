# With TLS and distant zones, a short cut ended healing for good

Status: fixed

**Found by** the tester of the core.

**How it showed.** Input controllers were 180 ms apart. After each follower had been cut off for 12 s, the leader called both unreachable from then on, and named no heir for a lost shard.

**Cause.** A probe of `/status` had 500 ms, and closed its connection when they ran out. A new connection takes three round trips, so no later probe succeeded.

**Fix.** The caller still gives up after 500 ms, but the request runs on for 5 s, and leaves its connection to the next probe.

**Cost.** A silent node may have ten probes open.

**Test.** `NodeProbesTest.aConnectionThatTookTooLongForOneProbeServesTheNext`, which fails without the fix.
