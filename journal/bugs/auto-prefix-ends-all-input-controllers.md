# One `cidr6: auto` ended all input controllers, and again at each start

Status: fixed

**Found by** the tester of heavy use.

**How it showed** An external network had a /33 as its link's `cidr6`, inside a `pool6` of /32. A tenant's subnet then ran every input controller out of memory. The change was in the log, so restarts did not help.

**Cause** The search stepped through each /64 of the link, and remembered each.

**Fix** `FillingRing` keeps runs, and the search jumps over the link. It finds the same prefixes, so old logs replay alike. The search for an IPv4 address now jumps over a held range too. A first try let a jump pass over a remembered run, which gave other results when two networks shared a pool. The comparison with stepping caught that.

**Test** `FillingRingTest`, `DualStackTest`, and `WideLinkLogTest` with a folder at which 0.6.0 died.

**Cost** None.
