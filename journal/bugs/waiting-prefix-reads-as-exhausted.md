# `cidr6: auto` said `exhausted` while a prefix was only waiting

Status: fixed

**Found by** the tester who checked a record of clients' requests.

**How it showed** The last free prefix awaited its gateway. The 409 was kept for the key, so retries were refused long after.

**Cause** The search counted a released prefix as taken.

**Fix** From level 8 it falls back to such a prefix, as the search for an IPv4 address does, and the guard answers 503. Networks with the same pool and different links also search apart.

**Test** `DualStackTest`.

**Cost** None.
