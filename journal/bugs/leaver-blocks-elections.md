# One crash in the removal of a member can end elections for good

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** A sole input controller was being replaced, and its heir was killed once. Both then ran, and nobody was elected. Restarts and `trust-disk` did not help.

**Cause.** JRaft removes a member by a joint entry and a final one. Only the leaver had the final one, so it did not stand. The heir's joint list needed its vote, which it refused to a shorter log.

**Fix.** Until it knows its removal to be committed, the leaver votes for any log that has the joint entry (`LeaversVote`). Whatever is committed from there on is at a majority of those that stay, and the candidate needs such a majority too. Handing the lead over first would not do: a leader can also die when only a leaving follower has the entry.

**Test.** `SoleMemberTest.theHeirIsElectedThoughOnlyTheLeaverHasTheEndOfItsRemoval`. The Spin model and the gate's simulation have the rule too.
