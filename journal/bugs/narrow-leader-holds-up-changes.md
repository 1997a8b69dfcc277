# Behind a long change, a leader with a narrow link holds up all changes

Status: open

**Found by** the work on slow lines, and reproduced on real processes when the bound was checked.

**How it showed.** The leader's link was cut down to 10 Mbit/s, and one change of 7.8 MB was sent. It took 12.6 s, and other clients' small changes took up to 13.2 s, after 504s. With the same link at a follower they took 0.35 s.

**Cause.** The log has one order, so every change waits until the long entry has reached a majority, and the leader sends it to both followers at once. Arriving bytes count as heartbeats, so nobody deposes it.
`Handover` goes by missed ticks and round trips. It leaves out a congested link's, and does nothing while a follower lags.

**Fix.** None was built. The followers would have to depose a leader whose entry is slow to arrive, but only if their own line is quicker. When all lines are slow, that is how [long changes were never saved](../coming-back.md#two-doubts-both-real). They know no line's width.

**Test.** `NarrowLeaderTest`, which is expected to fail.
