# A copy of `tern members set` at a paused member undid a later change of members

Status: fixed

**Found by** the testers of the core and of the operator's tools.

**How it showed.** The command tried a paused member, and succeeded at the next. A second command changed the members again. The paused
member woke, and steered the cluster back to the first list.

**Cause.** A member works towards its list for two minutes, whatever has happened meanwhile.

**Fix.** The API drops a request that has lain unread, or whose client has left. One that is taken carries the index at which the log stood.
The leader refuses it, with a 503, if it would reverse a member's joining or leaving that came after that (`VoterChanges`).

The first attempt ended a change whose member had been paused for a second. Two commands fitted in a shorter pause.

**Test.** `ReplacementTest.aChangeAtAPausedMemberDoesNotUndoALaterOne`, which fails without it (`tools/mutants 1 refusing-a-stale-change`).
