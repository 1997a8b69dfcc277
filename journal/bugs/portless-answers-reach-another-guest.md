# Through a router's address, a guest can get GRE or ESP that is meant for another

Status: open

**Found by** the tester of clients and connectors.

**How it showed.** Two guests with no floating IP sent GRE or ESP to one host. The first got all that the host sent, also with the second's key or index.

**Cause.** [Both flows have the same addresses outside](portless-flows-share-no-outside-address.md), and nothing else tells them apart.

**Fix.** In part. Once a second guest has sent, the flow is marked, and lets nothing in until that guest has been silent for 20 s. That holds on both datapaths.

| Rejected | Why |
| --- | --- |
| Notice that the second guest's packet was not translated | The kernel drops it inside the tracker |
| Look the flow up for each packet | Each look-up renews it, so it would never make way for the second guest |
| Drop these protocols at every router's address | It would cut every tunnel that works today |

**What is left.** What the host sends before the second guest has sent a whole packet of that protocol, or after that silence, still reaches the first. Unless it reads their key exchange, the gateway has then seen just what it would have if the packet were the first's,
so only to drop all such flows would stop it. In user space, fragments do not count as having sent. Both guests always belong to one tenant.

**Cost.** A guest whose egress rules allow it can [stop another's tunnel](shared-portless-flow-stays-shut.md) through the same router, while it sends. Each such packet's copy visits the tracker once more, and each such flow has a second entry.

**Test.** `GatewayTest.nobodyGetsWhatAHostSendsWithNoPortsOnceTwoGuestsHaveSentItTheLike` fails without the fix. `aGuestGetsNoEspThatIsMeantForOneThatHasSentNone` is expected to fail.
