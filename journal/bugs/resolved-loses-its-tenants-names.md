# A guest with systemd-resolved loses its tenant's names if its subnet has `dns_servers`

Status: open

**Found by** the tester of clients and connectors.

**How it showed.** One outside name was looked up on a hypervisor with no `--resolvers`, or one look-up fell into the agent's restart. Then none of 12 look-ups of a tenant's name succeeded in the next minute.

**Cause.** The lease lists the service address and then the `dns_servers`. That resolver stays with whichever server answered last, and those do not know the tenant's names.

**Fix.** Two were built into the agent's DHCP server, and neither was kept. Each ran once in each case, with Debian's own systemd-networkd and systemd-resolved.
After the trigger the guest looked the tenant's name up 12 times, and then an outside name and the tenant's in turns.

| The lease lists | No `--resolvers`: the tenant's name, then both in turns | With them: the outside name while the agent is down, then the tenant's |
| --- | --- | --- |
| all servers, as today | 0 of 12, then 0 of the tenant's and 12 outside | answered, then 0 of 12 |
| only the service address | 12 of 12, then 12 of the tenant's and **0 outside** | **timed out**, then 12 of 12 |
| only that at every second renewal | 12 of 12, then **6 of the tenant's and 6 outside** | answered, then 12 of 12 |

The second attempt works because the resolver goes back to the first server when its present one leaves the list. But a guest has no other server if the agent ends in such a turn.
Both take away the `dns_servers` that the manual promises, and so trade the tenant's names for the outside's.

Two more were not built. To forward to the `dns_servers` from the hypervisor would let a tenant choose what that calls, and would not reach a server in the tenant's own network.
To catch queries on their way to those servers needs new rules, and a way round an absent agent.

Leave `dns_servers` empty beside a `dns_domain`, and give the hypervisors `--resolvers`.

**Test.** `DhcpTest.aLeaseWithNamesListsNoServerThatLacksThem`, which is expected to fail.
