# A contested flow passed ICMP errors after its rule was revoked

Status: fixed

**Found by** the packet model, in a new step of `PastLeaks`.

**How it showed.** Two guests allowed everything. One sent UDP, the other's switch forgot that, and it answered. It then lost its ingress rule. Datagrams stopped both ways, but its errors about the flow still arrived. So did those for it.

**Cause.** Only the first guest's switch knew of the contest. It refused datagrams that claimed to open the flow, but judged errors by its own rules alone. The second guest's switch had only sent, and took an error that nobody vouched for as proof of that guess.

**Fix.** The first refuses such an error too. The second judges one in both parts. Errors from the outside are spared.

That first lost the agent's error about the MTU for a migrating guest, which goes by the source switch and back. Round 21 of seed 0 showed it. Such an error is now vouched for.

**Cost.** An appliance that does not know a flow cannot send errors about it, if the flow was never answered and its opener has since lost the rules for the reverse.

**Test.** `IcmpTest.errorsOfAContestedFlowEndWithItsServersRule`, whose two cases fail without the fix.
