# Purging the kernel's cache by hand in a flood can end Open vSwitch 3.1

Status: open

**Found by** a test of [the limits](../limits.md).

**How it showed.** `ovs-vswitchd` ended once, and its log was not kept.

A bare Open vSwitch 3.1.0, with one rule and nothing of Tern's, was purged 42 times in a flood of 90 s. It logged "Unexpected ukey transition" again and again, but did not end.

**Cause.** Probably that race. The purge deletes flows while the revalidators work on them, and `transition_ukey_at` in `ofproto-dpif-upcall.c` aborts if a flow's state goes back.
Upstream's commit `bd86266ea` pauses the revalidators meanwhile. It is in 3.0.6, 3.1.4, 3.2.2 and 3.3.0, none of which was tried.

**Fix.** None in Tern, which never purges that cache, and is no party to the command.

**Test.** `PurgeInAFloodTest` looks for the race, on request and on the kernel. It is expected to fail at times.
