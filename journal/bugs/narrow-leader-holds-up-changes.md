# Behind a long change, a leader with a narrow link held up all changes

Status: fixed

**Found by** the work on slow lines, and reproduced on real processes when the bound was checked.

**How it showed.** The leader's link was cut down to 10 Mbit/s, and one change of 7.8 MB was sent. It took 12.6 s, and other clients' small changes took up to 13.2 s, after 504s. With the same link at a follower they took 0.35 s.

**Cause.** The log has one order, so every change waits until the long entry has reached a majority, and the leader sends it to both followers at once. Arriving bytes count as heartbeats, so nobody deposed it.
That is right when all lines are slow, or [long changes are never saved](../coming-back.md#two-doubts-both-real). But the followers knew no line's width.

**Fix.** When one frame from the leader has been arriving for 1.5 s, a follower sends the other followers a ping of 250 KB (`NarrowLeader`). If a majority, with itself, answers within 40 ms, it stops counting the leader's bytes as heartbeats,
and an ordinary election follows. It does so at most once in two minutes, so a wrong guess costs one election. No message or rule of Raft changes, and older members answer the ping.

On real processes, with the leader sending at 10 Mbit/s, short changes beside one of 8 MB then took 1.9 s at most. [The long one itself](long-change-on-narrow-line-gets-504.md) can still be late.

**Test.** `NarrowLeaderTest`, which was expected to fail. `ReplicatedLogTest.anEntryCrossesSlowLinks` has all lines slow.

A slower answer may only have met a busy peer, so the ping is repeated after six times as long as it took.

**Limits.** Followers that are over 40 ms apart do not act. Nor does a stream of shorter entries that fills the line depose the leader.
