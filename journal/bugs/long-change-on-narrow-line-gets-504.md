# A change of megabytes that must cross a very narrow line gets 504s, and can pass 10 s

Status: open

**Found by** the trial of [the fix for a narrow leader](narrow-leader-holds-up-changes.md), on real processes.

**How it showed.** A change of 8 MB went to a leader that could send 10 Mbit/s. A client that stayed with that controller got only 504s for a minute, before that fix and after it. So it was when all three lines were narrow.

**Cause.** The change needs about 7 s for each crossing, a proposal is given up after 8 s, and each retry sends it all again. A follower that passes it on also takes its leader for gone, since its pings wait behind it.

**Failed fix.** Counting the leader's pings as heartbeats while a follower's long frame is on its way. A client that stayed then got its 200 after 52 s, and one that tried another controller after 10.3 s.
But a tester narrowed the lines into the leader, and sent a long change to both followers. They kept that leader, and nothing was saved for 22 s, where it had been 0.7 s. So it was undone.

**Partial fix.** The retry of a change of over 64 KiB is answered from the kept answers, once its first try has been applied (`SubmitterTest.theRetryOfALongChangeDoesNotCrossTheLogAgain`).
With every member's line for the log at 5 Mbit/s, a change of 7.7 MB got nine 504s in 76 s before, and now gets its 200 after 26 s, at the third try. That was one run of each.
One crossing takes 12 s there, so 10 s cannot be kept. The second try still crosses too, and a follower can still lose its leader.

**Left to try.** Let a retry wait for a first try that is still on its way.

**Test.** `NarrowLeaderTest.aFollowerKeepsItsLeaderWhileItSendsALongChange`, which is expected to fail. It shows the lost leader.
