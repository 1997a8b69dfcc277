# Replies through a one-port appliance were dropped

Status: fixed

**Found by** the testers of packets and of plain use.

**How it showed.** Requests arrived, but no TCP connection opened when the replies took the appliance too.

**Cause.** The appliance's one zone sees each packet twice. Its entry named one remote port, so it relearnt each reply as a first packet, and claimed
that its sender had opened the connection.

**Fix.** An entry whose packet the appliance passes on to a third port is labelled as in transit. It names no remote port, and vouches for no reply.
Only withholding the claim was tried first. That served an open appliance, but a filtered one still needed rules for replies.

**Test.** `GuestsTest.repliesComeBackThroughAnAppliance`, routed and within one subnet. It fails without the fix.
