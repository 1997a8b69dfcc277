# The status page called a paused or deleted switch up to date, and hid that nothing was installed

Status: fixed

**Found by** a tester who used the page in a browser.

**How it showed** A chosen switch kept its first label. With a whole layer dead, the page and `tern status` gave only a count of nodes, and a pending switch had no change waiting. The page linked to dead controllers, and one failed request in a reload discarded a good token. Installs over 10 s vanished from the chart, lists stopped at 100 unannounced, and "1 2" looked up group 12.

**Cause** The label was written only on a move of the pointer, and "not lagging" was taken for "up to date". The status had no word for a shard with no replica. `LagRoutes` listed changes only for a switch that a chassis controller had reported.

**Fix** The label is written at each refresh, and knows "no longer registered" and "not known". The status has `installing`, with advice. For a switch that nobody reports, `LagRoutes` lists its tenants' changes that are not installed. A token is discarded only when it is refused, or has never worked and gets a 503. The rest are a line or two each in the scripts.

**Test** `StatusPageTruthTest`, in Chromium. Each of its tests failed without the fix.

**Cost** The status has no state `unlisted` any more.
