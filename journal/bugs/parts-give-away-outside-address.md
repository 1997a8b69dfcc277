# `apply --in-parts` gave one tenant an outside address that a later part named

Status: fixed

**Found by** the tester of the fixes, as a gap in [the fix for ports' addresses](in-parts-gives-away-pinned-address.md).

**How it showed** The later part was refused, and the earlier ones stayed saved. The same file goes through as one change. An export names every such value, and is not affected.

**Cause** Outside addresses and ofports are shared among tenants, and `Parts` took the tenants in turn.

**Fix** Tenants that leave no such value out go first, and those that name none go last. The others share one part if they fit, since a change allocates nothing that it names.
If they do not fit, what names a value goes ahead of the rest, with its tenant's routers and subnets and whatever else it needs.

No order helps a floating IP that names its address and needs a router that does not: the two must share a change. So if what goes ahead itself leaves values out, and is over 20,000 operations, a clash is still possible.

**Test** `ClientCommandsTest.noPartIsGivenAnOutsideAddressThatALaterTenantNames`, and `PartsTest`, which fails without the fix.
