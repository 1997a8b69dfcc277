# A crashed client could not connect again from the same port

Status: fixed

**Found by** the tester of packets.

**How it showed.** On the user-space datapath, no connection opened until the old entry had expired, which takes a day.

**Cause.** The tracker calls a SYN outside the old window invalid, and that was dropped. So the server never sent the answer that makes the client
reset the old connection.

**Fix.** An invalid SYN is judged by its own headers, and not remembered. A gateway lets it through too. Turning off the check of sequence numbers
would have weakened every zone of the host.

**Test.** `SwitchCachesTest.aCrashedClientsSynFromTheSamePortIsJudgedLikeAnyOther`. It fails without the fix.
