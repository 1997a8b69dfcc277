# `apply --in-parts` gave one tenant an outside address that a later part named

Status: fixed

**Found by** the tester of the fixes, as a gap in [the fix for ports' addresses](in-parts-gives-away-pinned-address.md).

**How it showed** The later part was refused, and the earlier ones stayed saved. The same file goes through as one change. An export names every such value, and is not affected.

**Cause** Outside addresses and ofports are shared among tenants, and `Parts` took the tenants in turn.

**Fix** What names such a value and what leaves one out share one part if they fit, with their whole tenants or else with what they need. They then fare as in one change.
If they do not fit, tenants that leave none out go first, and of the others, what names a value goes ahead of the rest.

A first fix had only that order. A tester found that it always refused a file in which one tenant gave up the address that another named. That still takes two applies if the two sorts are over 20,000 operations,
since only the cluster's state tells what a put gives up, and a repeated command must find the same parts.

No order helps a floating IP that names its address and needs a router that does not: the two must share a change. So if what goes ahead itself leaves values out, and is over 20,000 operations, [a clash was still possible](parts-clash-past-one-change.md).

**Test** `ClientCommandsTest.noPartIsGivenAnOutsideAddressThatALaterTenantNames`, and `PartsTest`, which fails without the fix.
