# A disk that loses the last 0.1 s of its log in a power loss does not count as damaged

Status: open

**Found by** reading [the fix for lost ends](zeroed-log-end-loses-saved-changes.md).

**How it showed.** The log's last entries were removed, and `log/end` was put back to what a power loss can leave. The folder passed for whole.

**Cause.** The mark is synced up to 0.1 s after the entries. Without both, the disk is byte for byte one that lost power a moment earlier.

**Fix.** None on the disk itself. A disk that drops writes which it has confirmed drops a synced mark with them, so a second sync before each
acknowledgement would double the disk's share of every change and still leave the likely case. A mark that goes ahead of the entries would
call every power loss under load damage, and revoke every token.

After a reboot the member passes the gate in any case, so it takes this fault on most disks at once to lose a change. That is the case of old
copies, and [switches that got the change](switch-follows-forked-history.md) give it away.

**Test.** `DataFolderTest.aLogThatHasLostItsLastMomentIsDamaged`, which is expected to fail.
