# With full disks, the later of two racing revocations can give access back

Status: open

**Found by** a tester of full disks.

**How it shows.** A group has two rules. Two `put`s are sent at once, each with one of them. Both are saved, so the later one gives a rule back, and should have got a 503. Nothing passes that did not pass when both were sent, and with room on the disks the result would be the same.

**Cause.** `LastRoom` tries a change before it enters the log, and does not tie it to the state that it tried.

| Fix | Why it was not built |
| --- | --- |
| Add `if_revision` to the operations | A retry with the same key would then be another change, and get a 409 |
| One change at a time for each tenant | It does not hold across controllers, and a slow revocation would hold up the next |
| Mark the command, and judge again when it is applied | It ends the bug, and needs a new command at a new level |

**Test.** `FullDiskTest.ofTwoRacingRevocationsOneIsRefused`, which is expected to fail sometimes.
