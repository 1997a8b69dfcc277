# A provider guest's own UDP flow dies with an unrelated ingress rule

Status: open

**Found by** a tester of packets.

**How it showed.** A guest with all egress and all ingress opened a UDP flow and a ping to a machine. Its ingress was then narrowed, and both stopped for as long as it kept sending. New flows worked, and the trace said `delivered`.

**Cause.** The first packet was allowed in both parts, and no machine vouches for its answer. So the flow is [contested](unanswered-flow-outlives-its-rule.md), and needs both rules.

**Fix.** For pings only: an echo request is never a reply, and leaves no guess.
For UDP nothing was built, since each way that was thought through lets a revoked flow pass. A switch that has forgotten a machine's flow, and sees the guest's answer first, sees just what it sees when the guest opens one.
To contest only for some minutes after a port's arrival or the switch's start would be sound. But a tunnel is opened when its guest boots, and the rules cannot tell a boot from a resumed guest, so the usual case would stay. To contest nothing would let a revoked client keep a server's flow after any move or restart.

**Test.** `ProviderNetworkTest.aGuestsPingOfAMachineOutlivesItsIngressRules` passes, and `soDoesItsUdpFlow` is expected to fail.
