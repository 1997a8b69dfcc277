# A vote that a candidate could not count left the members without a leader

Status: fixed

**Found by** `WitnessedTest.witnessesThatAreAwayBlockNoElection`, which once had no leader for 60 s with two of three members running.

**How it showed.** One member stayed a candidate in its term, and refused the others' pre-votes. That lasted until a majority could elect without it.

**Cause.** [A candidacy lasts while a vote is on its way](slow-disks-delay-the-election.md). Two paths dropped a granted vote, and never ended its request.

- The first guess was the ballot, which holds a vote until the earlier voters answer a ping. If one had died, nothing followed. That is real, and a test shows it with five members.
- A vote also counts only on a link for which the witnesses have been heard. A leader that stops has another stand with no pre-vote, and in that test a silent witness makes the hearing take 2 s. This fits the failure better, and needs only three members.

**Fix.** Both fail the request, so the candidacy ends at its timeout. The two paths that dropped a pre-vote do so too, though nothing waited for those.
By reading, every other call to a peer ends by its answer, its timeout or its link's closing, and hearings, reads and barriers have deadlines.

**Test.** `UncountedVoteTest` forces each path.
