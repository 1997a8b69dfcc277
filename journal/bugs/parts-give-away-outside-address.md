# `apply --in-parts` can give one tenant an outside address that a later part names

Status: open

**Found by** the tester of the fixes, as a gap in [the fix for ports' addresses](in-parts-gives-away-pinned-address.md).

**How it showed** The later part was refused, and the earlier ones stayed saved. The same file goes through as one change. An export names every such value, and is not affected.

**Cause** Outside addresses and ofports are shared among tenants, and `Parts` takes the tenants in turn.

**Fix** None was tried, for lack of time. Whatever names such a value would have to go first in the whole file, after all that it refers to.

**Test** `ClientCommandsTest.noPartIsGivenAnOutsideAddressThatALaterTenantNames`, which is expected to fail.
