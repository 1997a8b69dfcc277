# A disk that loses the last 0.1 s of its log in a power loss does not count as damaged

Status: open

**Found by** reading [the fix for lost ends](zeroed-log-end-loses-saved-changes.md).

**How it showed.** The log's last entries were removed, and `log/end` was put back to what a power loss can leave. The folder passed for whole.

**Cause.** The mark is synced up to 0.1 s after the entries. Without both, the disk is byte for byte one that lost power a moment earlier.

**Fix.** None is possible. Take two runs. In one, a majority saves a change, the power fails, and their disks drop what they wrote last. In the other the power
fails just before the change is sent. The disks hold the same bytes in both, whatever Tern wrote and synced for that change, since that is
just what they drop. The second run must come back whole, with its tokens and revisions, so the first does too.

A second sync, of the mark before each acknowledgement, would therefore double the disk's share of every change and leave this case. A mark that goes ahead of the
entries moves the question to the first entry after the mark, and would call every power loss under load damage, which revokes every token.

After a reboot the member passes the gate in any case, so it takes this fault on most disks at once to lose a change. That is the case of
[old copies](old-copies-leave-no-evidence.md), and [switches that got the change](switch-follows-forked-history.md) give it away.

**Test.** `DataFolderTest.aLogThatHasLostItsLastMomentIsDamaged`, which is expected to fail.
