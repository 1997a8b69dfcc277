# A gateway that was cut off from the controllers went on serving addresses that had moved

Status: fixed

**Found by** the audit of 0.4.0, and the review of 0.5.0's promises.

**How it showed.** After a failover, the old gateway still answered ARP, and its agent kept asking for next hops from the addresses' MACs. So the physical network led some packets there.
A floating IP that had moved to another port since then reached its former one.

**Cause.** Only controllers told a gateway that it had lost an address.

**Fix.** The two gateways share the external network. Every 2 s, and when it gets an address, each broadcasts a claim there: its cluster, the group that its table stands at, and its addresses.
A group gives an address to one gateway, so whoever hears of its own at a later group has lost it. It then shuts that address's router, floating IPs included, since one of those may have been deleted meanwhile.
It opens them again when a controller has written to it. The rules that shut them outlast the agent.

The claimant reads its group before its addresses, and the loser after them. So neither can pair an old address with a new group, and no timer decides.

**Options that lost,** by reasoning alone.

| idea | why not |
| --- | --- |
| A gateway stops when no controller reaches it | An outage of the controllers would take every way out down |
| Yield to the heir's three gratuitous ARPs | They have no order, so an old gateway whose agent restarts would oust its heir. One that missed them would never learn |
| The resource's revision in the address's rule | A change of its labels would then wait for the gateway |
| Open again when the heir falls silent | It also falls silent about an address that is deleted |

**Cost.** One broadcast every 2 s for each 128 addresses. Guests on switches that are cut off together with the old gateway lose their way out, where they used to fight the heir for it.

**What is left.** The old gateway's agent must run to hear a claim, and the heir must still have one of the router's addresses. With TLS, claims are [signed](forged-claim-shuts-a-router.md).

**Test.** `CutOffGatewayTest`, also with the old gateway's agent down during the failover. It fails without the fix.
