# A flood from outside costs every tenant of that gateway new flows

Status: open

**Found by** reading [the limits](../limits.md).

**How it showed.** It has not been run. Floods from ever new addresses also hold up [new associations](refused-packets-spend-the-allowance.md) and [IPv6 errors](ipv6-errors-go-by-their-source.md).

**Cause.** To the filter of cache misses, all that comes through one uplink is one sender. So are networks whose keys agree in their low 11 bits.

**Fix.** None was tried, for lack of time. The filter could go by the outside address.

**Test.** None.
