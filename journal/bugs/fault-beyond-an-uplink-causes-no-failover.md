# A gateway is not replaced for a fault beyond its uplink's live link

Status: open

**Found by** the review of 0.6.0's known bugs.

**How it showed.** By reading. Its tenants then have no way out.

**Cause.** Only the link is watched, and not whether the physical router answers.

**Fix.** None was tried.

**Test.** None.
