# A wiped founder that is killed early in its catch-up does not start again

Status: fixed

**Found by** the tester of the core, by reading. It was then shown on the real programs, in both of two kills at the first copied entry, and in none of six that came 30 ms or more later.

**How it showed.** A cluster had grown from one input controller. That one lost its disk, began to copy the log, and was killed. It then refused to start, and said that its folder has it as the only member. The others went on, and nothing was lost.

**Cause.** Its log ends at a time when it was alone. `DataFolder.checkSoleMember` cannot tell that from [an old image](old-founder-leads-alone.md), which JRaft would elect at once.

**Fix.** `log/end` has a second flag. It is set when the log is empty, and falls with the first entry of the term that the member is in. Raft counts only such entries towards a majority, so until then the log is a copy that nothing rests on.
If such a copy has no other member, and the cluster file has, `Recovery` sets it aside as it does a damaged folder. The member then starts empty.

The flag costs no write. Older releases erase it, and a sole member loses it with its first entry as leader. So an old image and a sole member's damaged log are refused as before.
Two other ways were thought through, and not built. The `forgetful` file is also there after damage, and goes too early in a forced recovery. And JRaft cannot be told to start a sole voter without electing it.

**Test.** `LostDisksTest.aFounderThatIsStoppedWhileItCatchesUpStartsAgain` and `UnfinishedCopyTest`.
