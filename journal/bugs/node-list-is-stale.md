# The list of nodes misses acknowledged changes

Status: fixed

**Found by** the tester of healing and placement.

**How it showed.** A follower with no majority listed as draining a node that had been taken back.

**Cause.** The route read the local map with no barrier. So did an edit that seemed to change nothing.

**Fix.** Both wait until the member has caught up.

**Cost.** `tern node list` needs a majority. `tern status --shards` does not.

**Test.** `ApiTest.withoutAMajorityCallsAreRefusedButStatusAnswers` now tries every route that reads.
