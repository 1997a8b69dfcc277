# On the user-space datapath, SCTP that a port refuses can stop its allowed associations

Status: fixed

**Found by** an independent trial of 0.6.0's rules, in [the agent's memory of associations](../associations.md). Release 0.5.0 passes these packets.

**How it showed.** A guest with no ingress rule had SCTP, DCCP and UDP-Lite associations open. A neighbour sent it SCTP that no rule allows, at up to 13,000 packets a second.
None of the guest's answers arrived in a probe during that time, and all did 3 s after it. UDP was not touched.

**Cause.** `QuestionLimits` charges a port for each such packet before the agent has judged it, since only the agent can tell it from a reply. Past 5,000 a second, all are dropped.
By the code, a host outside can do the same to a floating IP or a router's address.

**Fix.** Two parts, as each leaves a gap.

- The agent charges a refused packet to its sender too, and shuts out that sender alone after 200 of them. A gateway cannot see the port's verdict, so it charges what the guest has not answered, at 2,500 a second.
- A sender outside can take any address. So the rules flag packets from addresses that the tracker has seen no answer to, unless the port's rules or the sender's switch speak for them. Those have an allowance of their own.

| Not built | Why |
| --- | --- |
| Drop in rules what claims to open an association where no ingress rule allows one | A sender whose groups allow both directions makes no such claim, and nor does the outside |
| Drop all that the flag marks | The tracker forgets after a minute and the agent after five, so a quiet association would lose true answers |

**What is left.** A flood from ever new outside addresses holds up new associations from outside, though no open one.

**Test.** `AssociationsTest.aRefusedFloodShutsOutOnlyItsSender`, which fails without the fix, and `AssociationTrackerTest.aFloodFromEverNewStrangersLeavesThePortsAllowanceWhole`.
