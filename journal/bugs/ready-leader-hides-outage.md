# A leader stays ready while hung disks leave no majority that can save

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** One follower was down, and the other's disk hung. Every change got a 504 after 10 s, and `TernNotSaving` never fired.

**Cause.** A member with a hung disk still pings, and so counted towards the majority.

**Fix.** Its answer to a ping says that its disk hangs. If the rest are no majority, every member refuses requests, and names it.

**Cost.** One byte in that answer, which older releases ignore.

**Test.** `HungDiskTest.aLeaderWhoseOnlyFollowersDiskHangsIsNotReady`.
