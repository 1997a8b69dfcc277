# Metadata and names

**Problem.** A Debian cloud image booted on 0.5.0 got an address and nothing else: no key, no user data, no hostname, no neighbour by name.
Whatever serves those must work with no controller, must tell apart two tenants' guests with one address, and reads bytes that a hostile guest chose.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| How a request gets there | packet-ins, as DHCP; a device and the kernel's sockets | The device. Both services need TCP, which packet-ins would have to implement |
| Who asks | source NAT in the tracker; a namespace for each network; an alias made of the seat and 12 bits of the port's key | The alias. One path already uses all six tracker visits that user space allows, and an alias costs one rule for each port |
| Where the service address is set | on the hypervisor, in a table of the agent's; on the subnet | The subnet. A guest keeps it through a migration, a trace knows it, and the agent needs no new table, which 0.5.0's controllers would remove as strays during an upgrade |
| Where names live | a rule for each name; a note on the port's address rule | The note. A named port keeps 2 rules on the span, and not 3 |
| What the note holds | the hostname and the subnet's key; the whole name | The whole name. A query is one look-up in one version of the table. In return, another domain rewrites every named port's rule, which the estimate counts |
| A copy of the names in the process | a monitor and a copy; a look-up for each query | The look-up. `installed` then covers the next query, and there is nothing to get out of step. A reverse query has no index, so it costs a guest five times as much |
| Who keeps the process running | a second systemd unit; the agent | The agent. It is the same with and without systemd, its complaints already reach `tern status`, and a hypervisor that serves nobody pays for no second JVM. In return, the services stop while the agent does |
| The namespace | a named one that `tern-attach` makes; one with no name, held by the sockets | No name. Nothing has to be made again after a boot, or removed |
| The HTTP client | `java.net.http`; `HttpURLConnection` | The latter, which is in the release's runtime already, and streams on a virtual thread |
| An unknown name in a tenant's domain | upstream; NXDOMAIN | NXDOMAIN with no SOA. Upstream's would be cached for hours, although the port may come in a second, and a deleted port's name would fall to whoever owns the public domain |

## A misbehaving neighbour

One run of `testing/cloud-guest/crowd`, on three cores of a machine with a load above 100, so the times are only hints. The guest lost no request.

| Its neighbour | Requests of each kind | Names: median, worst | Metadata: median, worst |
| --- | --- | --- | --- |
| rests | 220 | 6.5 ms, 25 ms | 12.0 ms, 45 ms |
| sends up to 10,000 queries a second | 180 | 5.3 ms, 239 ms | 11.6 ms, 105 ms |
| polls on 15 connections | 211 | 5.6 ms, 70 ms | 10.5 ms, 59 ms |
| opens up to 500 connections a second, and says nothing | 256 | 3.8 ms, 17 ms | 7.9 ms, 31 ms |

A flood that saturates the switch itself was not tried: that is for a port's limits.

## Wrong guesses

- The estimates count rules by resource, and a port does not know its subnet's services. Copying a flag to each port would have given every port an event.
  Instead a tenant with any serving subnet counts one more rule for each seat.
- A rate in the process does not protect others from a flood: all guests share the socket's queue. So a flood is handed back to the switch, in the table that already hushes DHCP.
- When all places were taken, each further guest at first kept one. A stub resolver asks for A and AAAA at once, so eight guests with slow queries could have cost all others a timeout. Each now keeps a quarter of its own.
- A killed process seemed to cost only a retransmission. Its namespace lingers while connections close, and meanwhile answers with resets. The packet model met that after an agent's restart, with seed 3. The process now deletes its device as it ends; only after a SIGKILL of its own is that left to the next.

## Rare cases

These details of [the manual](../docs/metadata-and-names.md) hold as of 0.8.0.

- Any next hop leads to the service address. Only TCP port 80 and port 53 are taken, each while its service is on.
- A guest uses one route to that address, and prefers that of a subnet with metadata. So [two subnets need two addresses](bugs/second-network-takes-the-metadata-route.md) if only the other has names, or if the guest runs systemd-networkd.
- When a port's `instance_id` is replaced or removed, the port is plugged in afresh. It stays a member of its load balancers, and may answer their clients.
- One of the tenant's domains itself gets an empty answer, and never NXDOMAIN, which would deny the names below it.
- The next resolver is tried if one is silent, fails or refuses.
- A port with a `hostname` such as `host-10-0-1-5` also has a name like `host-fd00--5` for its `ip6`, in both directions, as under Neutron.
- `network_names_only` hides other networks' domains too.
- The agent starts the process once it has `--metadata`, `--metadata-secret` or `--resolvers`, or a port to serve or to check. It stops with the agent. Guests reach it through the device `tern-services`, in a network namespace that leads nowhere else.
- A port has as many places again for datagrams that await the resolvers, so silent resolvers cost it neither its own names nor metadata.
- A name that many ports share counts once more for each 16 of them, whenever the switch's rules have changed since it was last read.
- After 100 refusals within a second, the switch itself drops that port's requests for a second or two.

In `testing/cloud-guest/crowd`, on three busy cores and the user-space datapath, the first requests of 100 guests at once all succeeded. The process took 65 MiB when idle, and 82 MiB at most.
`testing/cloud-guest/run` also migrates its guest live.
