# Where a switch waits under load

## Problem

At 10,000 changes a second, installs took 74 ms at p50 and 206 ms at p99, though merging keeps the
number of bundles near what the machine can do. A bundle was closed the moment its switch was free,
and then stood in line twice: once to be staged, once to be committed, each time behind nearly every
other switch. An update that came just after waited for both, and then for both again.

## Options

Bound the bundles that a shard has on their way. Switches then wait in the compute loop, where
updates still merge, and a bundle that has left is finished quickly. One 12 s run each at scale 1,
with the checker passing:

| Changes a second | Least time between groups | No bound: p50 / p99 ms | 128 a shard: p50 / p99 ms |
| --- | --- | --- | --- |
| 2,000 | none | 6.7 / 26 | 5.4 / 20 |
| 2,000 | 1.5 ms | 7.5 / 26 | 9.8 / 27, on a busier host |
| 10,000 | 1.5 ms | 127 / 1,566 | 43 / 79 |

The unbounded run at 10,000 also collapsed in the input layer, so the 74 / 206 above is the fairer
comparison. A bound of 64, with three drivers, gave 9.4 / 24 at 2,000 a second.

## Choice

128, as `chassis_bundles`. At the usual load the difference is within the noise of single runs.

A place is given back after two ticks (10 to 20 ms) even if the switch has not answered. Otherwise 128
silent switches would stop a shard. The cost is on a slow network: with a round trip of 5 ms, a shard
starts at most about 13,000 bundles a second unless the bound is raised.

The window has since [moved to the drivers](narrow-first.md), where it is smaller and allows for distance.
