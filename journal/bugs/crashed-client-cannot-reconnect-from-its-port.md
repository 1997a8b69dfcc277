# A crashed client could not connect again from the same port

Status: fixed

**Found by** the tester of packets.

**How it showed.** On the user-space datapath, no connection opened until the old entry had expired, which takes a day.

**Cause.** The tracker calls a SYN outside the old window invalid, and that was dropped. So the server never sent the ACK that makes the client reset
the old connection. If the client had started again on another switch, its new tracker dropped that ACK instead.

**Fix.** An invalid SYN is judged by its own headers, and not remembered. A gateway lets it through too. An invalid ACK for which the server's switch
vouches makes the client's drop its entry, and learn it again. Only passing that ACK and the reset was tried first, and failed: the ACK leaves its
numbers in the entry even when it is invalid. Turning off the check of sequence numbers would have weakened every zone of the host.

**Test.** `SwitchCachesTest.aCrashedClientsSynFromTheSamePortIsJudgedLikeAnyOther` and `aClientThatStartsAgainConnectsFromTheSamePort`. They fail
without the fix.
