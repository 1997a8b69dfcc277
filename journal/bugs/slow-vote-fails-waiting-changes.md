# A vote that is slow to be saved makes another member give up its changes

Status: fixed

**Found by** a run of CI on a crowded machine.

**How it showed.** `HungDiskTest.aLeaderWhoseDiskHangsHandsOver` failed once: a member said that it could not reach a majority, and gave up a change.

**Cause.** A member saves its vote on the loop that also sends its pings. After 100 ms of that, its peer took it for gone. That run's log does not show the sync, but holding one gives the same message.

**Fix.** While there is no leader, a peer that has just been asked for its vote, or been granted a pre-vote, counts as present for 3 s. So does one that was heard when the leader's link closed.

**Cost.** A member that is cut off within 3 s of an election refuses requests up to that much later.

**Test.** `HungDiskTest.aChangeOutlastsAVoteThatIsSlowToBeSaved`.
