# On the kernel datapath, a flood can cost another tenant a packet if the cache is emptied by hand

Status: open

**Found by** the flood test, once it emptied the kernel's cache.

**How it showed.** During a flood of new flows, and after `ovs-dpctl del-flows`, another tenant's gateway ping got no answer. That was one run, under emulation on busy cores. It did not come again in the next run of the whole suite.
In the run after that, `aFloodOfNewFlowsStopsNoOtherTenant` lost the same ping though nobody emptied the cache, again on busy cores. So a flood alone may do it.

**Cause.** Unknown. The switch may have been so far behind that the guest gave up its ARP request.

**Fix.** None was tried, for lack of time.

**Test.** `NoisyNeighbourTest.onTheKernelAFloodOfNewFlowsStopsNoOtherTenantThoughTheCacheIsEmptied`, which is expected to fail at times.
