# Replies through a one-port appliance were dropped

Status: fixed

**Found by** the testers of packets and of plain use.

**How it showed.** Requests arrived, but no TCP connection opened when the replies took the appliance too.

**Cause.** The appliance's one zone sees each packet twice. Its entry named one remote port, so it relearnt each reply as a first packet, and claimed
that its sender had opened the connection.

**Fix.** An entry whose packet the appliance passes on to a third port is marked as in transit, and then takes replies from the far end without
relearning. Only withholding the claim was tried first. That served an open appliance, but a filtered one still needed rules for replies. The second
try dropped the opener's identity, and with it all claims: another tester showed that a revoked connection then outlived the server's migration, and
that a migrated client heard nothing until it sent. The label now keeps the opener, so the appliance claims as any port does.

**Test.** `GuestsTest.repliesComeBackThroughAnAppliance`, routed and within one subnet, with migrations and revocations. It fails without the fix, and
with the second try.
