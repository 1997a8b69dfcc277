# A copy of `tern members set` at a paused member undid a later change of members

Status: fixed

**Found by** the testers of the core and of the operator's tools.

**How it showed.** The command tried a paused member, and succeeded at the next. A second command changed the members again. The paused
member woke, and steered the cluster back to the first list.

**Cause.** A member works towards its list for two minutes, whatever has happened meanwhile.

**Fix.** The API drops a request that has lain unread, or whose client has left. A change that is under way ends with a 503 when its member finds
that it was paused for a second, or refuses requests for want of a leader. It looks before every step.

**Test.** `ReplacementTest.aChangeAtAPausedMemberDoesNotGoOnWhenThatWakes`, which fails without it (`tools/mutants 1 ending-a-change-after-a-pause`).
