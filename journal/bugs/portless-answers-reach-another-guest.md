# Through a router's address, a guest can get GRE or ESP that is meant for another

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed.** Two guests with no floating IP sent GRE or ESP to one host. The first got all that the host sent, also with the second's key or index.

**Cause.** [Both flows have the same addresses outside](portless-flows-share-no-outside-address.md), and nothing else tells them apart.

**Fix.** A router's address drops these protocols, both ways, so they need a floating IP. That cuts tunnels that worked, which is better than a leak that no rule can close. It removed two tables, and a copy of each such packet.
Entries that older rules made let nothing in. While a switch still has the rules of 0.7.0, its new agent leaves their shut flows alone. It had taken them for orphans and ended them, which let the second guest take one over. A trial with that release's controllers showed the leak, and none with the fix.

**Test.** `GatewayTest.onlyAFloatingIpCarriesAProtocolWithNoPorts`, `anOldEntryLetsNothingWithNoPortsInAtARoutersAddress` and `OrphanedFlowsTest` fail without the fix. The packet model forbids such packets.

## The partial fix of 0.7.0

Once a second guest has sent, the flow is marked, and lets nothing in for the rest of its life. That holds on both datapaths.

| Rejected | Why |
| --- | --- |
| Notice that the second guest's packet was not translated | The kernel drops it inside the tracker |
| Look the flow up for each packet | Each look-up renews it, so it would never make way for the second guest |
| Drop these protocols at every router's address | It would cut every tunnel that works today |

**What was left.** What the host sends before the second guest has sent a whole packet of that protocol still reaches the first. Unless it reads their key exchange, the gateway has then seen just what it would have if the packet were the first's,
so only to drop all such flows would stop it. In user space, fragments do not count as having sent. Both guests always belong to one tenant.

**Cost.** A guest whose egress rules allow it can [stop another's tunnel](shared-portless-flow-stays-shut.md) through the same router. Each such packet's copy visits the tracker once more, and each such flow has a second entry.

## A second reading

A developer who had not written the argument tried to break it, by reading alone. Nothing was built.

It holds for plain GRE, and for ESP with keys that were set by hand. The host may speak first for the second guest, and no earlier packet need have named that guest. To drop all such flows is the only cure there.
The leak stayed in 0.7.0 by choice: that cure ends tunnels that worked in 0.6.0. The argument does not cover these:

| Case | What could tell | Why it was not built |
| --- | --- | --- |
| ESP after a key exchange | The gateway need not read the exchange. It sees the second guest send UDP to the host's port 500, and could mark the flow then | A second guest that goes on to ESP in UDP starts with the same packets. It works beside the first today, and would stop its tunnel |
| GRE with keys | The key, if both directions use the same | Rules cannot match it outside a tunnel port, so each packet would have to visit the agent |
| A second guest that has sent only fragments, in user space | Those fragments | The tracker holds a fragment's copy back, and may hand it out with another visit's registers |
