# A change of megabytes that must cross a very narrow line gets 504s, and can pass 10 s

Status: open

**Found by** the trial of [the fix for a narrow leader](narrow-leader-holds-up-changes.md), on real processes.

**How it showed.** A change of 8 MB went to a leader that could send 10 Mbit/s. A client that stayed with that controller got only 504s for a minute, before that fix and after it. So it was when all three lines were narrow.

**Cause.** The change needs about 7 s for each crossing, a proposal is given up after 8 s, and each retry sends it all again. A follower that passes it on also takes its leader for gone, since its pings wait behind it.

**Failed fix.** Counting the leader's pings as heartbeats while a follower's long frame is on its way. A client that stayed then got its 200 after 52 s, and one that tried another controller after 10.3 s.
But a tester narrowed the lines into the leader, and sent a long change to both followers. They kept that leader, and nothing was saved for 22 s, where it had been 0.7 s. So it was undone.

**Fix,** for all but random text.

- From feature level 8, a command of 64 KiB or more is deflated. Every bound of the log counts its plain length.
- If it is still that long, it goes to the leader on a link of its own, from a proposer of its own. So pings and short changes pass it.
- A retry is answered from the kept answers once its first try has been applied. While that may still be on its way, the retry waits for it, and gets a 504 after 4 s.

On real processes, `tc` held the log's traffic to 10 Mbit/s. One client sent 7,000 tenants with 1,000 characters each, and stayed with its controller. Another sent short changes there, and moved on if refused. Each figure is one run, on busy cores.

| Narrow | Sent to | Text | The long change, s | The slowest short one, s | 0.6.0 |
| --- | --- | --- | --- | --- | --- |
| all | a follower | ids and repeated words | 3.6 | 2.0 | no 200 in 50; 10.5 |
| the leader | it | ids and repeated words | 1.9 | 1.2 | |
| a follower | it | random | 6.1 | 0.5 | 14.8; 6.4 |
| the leader | it | random | 10.1 | 7.9 | |
| all | a follower | random | 12.2, after one 504 | 6.0 | |

**Why it stays open.** Those random characters hold 5.2 MB, which must reach a second disk before the change is saved. Below 4 Mbit/s no protocol does that in 10 s. Up to about three times that, Tern's fails, since the leader gets it and sends it to both followers.

**Cost.** Two more connections between each two input controllers. Each member inflates a long change before it applies it.

**Test.** Three cases of `NarrowLeaderTest`, and `SubmitterTest.aRetryWaitsForAFirstTryThatIsStillOnItsWay`. `NarrowLeaderTest.soDoesOneThatIsRandom` is expected to fail.

**Timed** with the other fixes from `85d5e061` to `311ec345`, in turn, three times each, on 32 cores. The host was busy in the first run. These are medians in ms, with the worst run. The checker always passed, and no cost shows beyond the runs' spread.

| | Before | After |
| --- | --- | --- |
| `--scenario kill --duration 30s`: install p50 | 6.1 (17.5) | 5.8 (6.2) |
| its p99 | 79 (205) | 83 (145) |
| its slowest change | 230 (436) | 320 (328) |
| `--scenario heavy --scale 0.2 --duration 30s`: the import's slowest change | 895 (965) | 719 (770) |
