# One crash in the removal of a member can end elections for good

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** A sole input controller was being replaced, and its heir was killed once. Both then ran, and nobody was elected. Restarts and `trust-disk` did not help.

**Cause.** JRaft removes a member by a joint entry and a final one. Only the leaver had the final one, so it did not stand. The heir's joint list needed its vote, which it refused to a shorter log.

**Fix.** Until it has applied its removal, the leaver votes for any log that has the joint entry (`LeaversVote`). Whatever is committed from there on is at a majority of those that stay, and the candidate needs such a majority too. Handing the lead over first would not do: a leader can also die when only a leaving follower has the entry.

The tester of this fix found two cases that it missed. It went by the committed index, which JRaft starts at the log's end if one member stays, so a leaver that restarted still refused. And after a loss of power the heir took itself for the only member. It now counts the joint entry's former members too.

**Test.** `SoleMemberTest.theHeirIsElectedThoughOnlyTheLeaverHasTheEndOfItsRemoval`. The Spin model and the gate's simulation have the rule too.
