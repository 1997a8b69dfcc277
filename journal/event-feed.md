# The event feed's cursor

## Problem

A compute service wants to learn that each port is installed, and to resume on another input
controller after a failure. Changes are not installed in commit order: one that touches a dead
switch may wait for hours. Confirmations never go through the log, so there is no agreed order of
installs to point into.

## Options

| The cursor is | Result |
| --- | --- |
| A group, with events in commit order | Resumes anywhere, but one dead switch stops the feed, and so every VM start in the cloud. |
| A number in one node's order of installs | Nothing blocks, but it means nothing on another node or after a restart. |
| A follower's position, saved in the log | Resumes anywhere, but costs a commit for each read and needs expiry. |
| The next change, plus the earlier ones still awaited | Resumes anywhere, nothing blocks, and the server keeps no state. The list must be bounded. |

None was timed; the first three fail on behaviour.

## Choice

The last, with at most 200 awaited changes, so that a cursor fits in a URL. When it is full the
feed first stands still for up to 2 s, since a failover holds up hundreds of changes for a moment
and they should not be reported as late. After that it gives up on the oldest with
`"installed": false`. Each change still gets exactly one event.

A held request looks again every 10 ms (50 ms for a tenant) instead of being woken. That adds up to
that much to an event's delay, and keeps followers off the path of a change. A caller that needs the
least delay uses `wait=installed` on the change itself.
