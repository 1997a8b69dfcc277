# A tenant could run both logical replicas out of memory

Status: fixed

**Found by** the tester of heavy use, in three ways.

**How it showed** Both replicas ended within minutes when a tenant moved a large subnet again and again, turned a member of 64 balancers off and on, or relabelled large groups between joining a switch and leaving it.

**Cause** The histories are bounded by estimates, and kept far more than those said. A hold in the prompt lane kept its whole part alive. An image of a tenant counted on a later part to count what was replaced, but that part could be missing or in the other lane. Balancers, subnets' routes and names were not counted, and rules at half their size. Three caches also kept their keys uncounted: groups, images and held parts.

**Fix** `HeapSize` estimates every kind. A tenant notes which lane refers to its resources, and that lane is charged as they are replaced. Holds keep only sets of shards, and caches count their keys or use numbers. Counting each image in full was rejected: a large tenant that reaches many shards would empty the history at once. Charging both lanes alike was tried, and made a chassis layer that was four large changes behind load again.

**Test** `KeptMemoryTest` holds each estimate against the live heap, for every kind and verb. `SteadyMemoryTest` repeats the same changes through all three layers.

**Cost** The same `stream_history_kb` holds fewer changes of groups, routes and balancers. Each stored record is sized twice.
