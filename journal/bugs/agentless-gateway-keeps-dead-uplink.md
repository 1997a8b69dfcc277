# A gateway whose uplink fails while its agent is down keeps its tenants

Status: fixed

**Found by** the tester of the clients and connectors.

**How it showed.** A gateway's agent was dead, and its uplink was set down and up. All outside traffic stayed dark, beside a sound second gateway. The status named only the missing agent.

**Cause.** A chassis controller strikes an interface that is down out of the map, and only an agent puts it back. The failover learns of uplinks only from the agent's note.

**Fix.** The agent leaves a rule in the map that names each uplink. While the agent is missing, a chassis controller lists those that have no entry or no link, in the words that the agent would use.
So the failover needs no change, and an input controller of 0.5.0 follows too. It takes up to 8 s, since the agent must first be missed.
Replacing every gateway that lacks its agent would instead break the connections through routers' addresses while the gateway still forwards.

**Test.** `WayOutTest.aGatewayWhoseUplinkFlapsWhileItHasNoAgentIsReplaced`, which fails without the fix. It used to pass at times, on what an earlier test had left in the failover's memory, and now makes its network anew.
`MapWatchTest` has the lost link.
