# On the kernel datapath, a few allowed packets were lost for no known cause

Status: open

**Found by** the review of 0.6.0's known bugs.

**How it showed.** The packet model lost seven of UDP-Lite, and now sends none there. A new floating IP's first ping was lost once.

**Cause.** Not known.

**Fix.** None was tried.

**Test.** None.
