# Under overload, with a controller of each layer killed, accepted changes can take over 10 s

Status: open

**Found by** the tester of overload, as a run that came within a second of the limit. It then failed on a busy machine while admission was being mended.

**How it showed.** With the logical layer slowed tenfold and 2,500 clients, changes waited up to 4.5 s to be saved, and then over 6 s below the log, where 2.5 s are planned. The worst of two runs took 10.0 and 10.7 s.

**Cause.** Admission sizes the backlog by the last second's speed. When the layers below then slow down, as while a restarted controller loads, what they already hold takes longer. The wait before the log did not shrink for that either.

**Fix.** In part. A queued change may now wait only what the age of the oldest unwritten work leaves of the 7 s, and at least 0.7 s. The worst of three runs then took 8.0, 11.4 and 9.3 s, on five cores of a busy machine. Release 0.4.0 took 7.6, 9.0 and 10.5 s there, so these runs show no gain from it. That cannot help a change that was saved before the slowdown showed. What is left to try is a smaller backlog and a shorter queue during a flood, which costs refusals.

**Test.** `AdmissionTest.theOlderTheWorkBelowTheLessAChangeMayWait` failed without that part. `whatIsAcceptedIsInstalledInTimeThoughTheLayersSlowDownUnderAFlood` shows the rest, and is expected to fail.

**Cost.** While the layers below are over 2.5 s behind, queued changes get their 429 sooner.
