# A gateway whose uplink had lost its link kept its tenants

Status: fixed

**Found by** the audit of 0.4.0.

**How it showed.** It was a stated limit: the tenants had no way out until an operator took the switch out of the external network.

**Cause.** Only the link to the controllers was watched.

**Fix.** The agent reports each uplink that has no link, or whose device is gone. For that external network the gateway then counts as lost, and
`tern status` names the uplink.

**A mistake on the way.** At first a spare interface with no link, beside a working one with the same label, counted too. That kept a sound gateway out
for good. The tester of the packet fixes found it. Now an uplink is reported only if none of its interfaces has a link.

**What is left.** A fault beyond a link that stays up is not seen, nor one behind a patch port. A gateway that is cut off from the controllers, but
alive, still answers ARP. It cannot tell that from an outage of the controllers, during which it must go on.

**Test.** `WayOutTest.aGatewayWhoseUplinkLosesItsLinkIsReplaced` fails without the fix. `GatewayHealthTest` shows that another network's uplink does not count.
