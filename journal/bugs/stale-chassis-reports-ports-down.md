# A chassis replica that was cut off from the log reported running ports as down

Status: fixed

**Found by** the tester of the logical and chassis layers.

**How it showed.** A port that was bound during the cut came up, and then read as down once another interface on its switch came or went.

**Cause.** Of two replicas that both drove a switch, the one that spoke last won. The stale one's list lacked the new port.

**Fix.** `SeatReports` leaves out a replica that is outranked, by the rule of [the stale veto](stale-chassis-blocks-installed.md), and looks again when a replica falls behind or catches up.

**Test.** `SeatReportsTest.aDriverThatFallsBehindLosesItsSayThoughItSpokeLast`, which failed without the fix.
