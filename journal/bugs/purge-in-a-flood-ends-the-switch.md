# Purging the kernel's cache by hand in a flood can end Open vSwitch 3.1

Status: open

**Found by** a test of [the limits](../limits.md).

**How it showed.** `ovs-vswitchd` ended once, and its log was not kept.

**Cause.** Unknown. Upstream has since fixed a race there.

**Fix.** None was tried, for lack of time. Tern never purges that cache. It should be repeated without Tern's filter.

**Test.** None.
