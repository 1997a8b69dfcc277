# Cached flows for outside addresses

## The problem

Every bundle makes Open vSwitch translate all its cached flows again, whichever tenant it is for. The simulated switch hides that.
An action that copies a field makes the cached flow match all the copied bits, and the rules copied the remote address into `ADDRESS` for every packet.
So each outside client had flows of its own. With 0.7.0, 2,000 clients of a floating IP made 20,000 flows, where OVN 23.03 had 15.
While another tenant made 100 changes a second, their p99 was 28 ms on a quiet machine and 209 ms on a crowded one, against OVN's 2 and 10.

## What changed

1. **A port loads no outside address.** It has no identity and no groups, so only a `remote_cidr` needs it. A group with prefixes has one rule that copies
   the address as far as its longest prefix reaches, in eighths. That rule matches what the group's entries with prefixes have in common, so SSH from one `/32` costs the clients of port 80 nothing.
   It is the rule that groups with UDP ports already had. `ENTER` copies the source only for guests, and a SYN's direction is told from the port's own address.
2. **A gateway matches the source** against the router's subnets, in place of copying it and looking it up. That takes one more rule for each routed subnet.

The label's note for ICMP errors then has 0 for an outside address, and rules can change before the error comes. Open vSwitch skips actions that read such an error's connection,
but **matches see it**. So `QUOTED_BITS` copies the address with 32 rules of one bit each. The label's layout and the tunnels' contents are as before.
Rules 7 take a 0 for no note, and judge the error by its own sender.

The base rules go from 710 to 784. The two new rules of tenants count towards the limits from level 9 on.

## Figures

Flows on all three switches after 200 TCP connections, each with another outside address, in `CachedFlowsTest`. Open vSwitch 3.1 in user space. Upcalls were within 10 of these.

| Path | Before | After |
| --- | --- | --- |
| Floating IP | 2,010 | 20 |
| The same, allowed only by a `/16` | 2,018 | 27 |
| Source NAT | 1,616 | 24 |
| IPv6, inwards; a `/64` for each client | 3,008 | 2,619 |
| IPv6, outwards | not measured | 2,610 |
| Another source port, on each of those paths, switched and routed | 18 to 28 in all | 18 to 30 in all |

Each step by itself, in new flows for each of 200 connections, on two hypervisors and a gateway. Upcalls were the same. Only counts were taken, since the machine was busy.

| For another | Before | Step 1 | Steps 1 and 2 |
| --- | --- | --- | --- |
| client of a floating IP | 9.96 | 1.99 | 0 |
| server, through source NAT | 7.96 | 0 | 0 |
| client of a balancer's floating IP | 10.64 | 3.6 | 1.0 |
| source port, balanced | 0.76 | 0.77 | 0.76 |
| source port, from a guest that lets in UDP by port | 1 | 1 | 1 |

A switched packet consults 222 tables, as before, of which `COMPARE` is over half. On the kernel's datapath `CachedFlowsTest`, `GatewayTest` and `PairHeirsTest` pass, but [one case of `IcmpTest` fails](bugs/kernel-loses-errors-for-a-remote-cidr.md). Nothing else was run there.

## Options that lost

These were reasoned, and not built.

- **A stand-in for addresses that no rule names,** with two rules for each named prefix. Clients inside a `remote_cidr` would still cost flows each, and a stand-in in the note would misjudge errors after a change of rules.
- **Allow rules that match the headers.** That is exact for any mix of prefixes, but a reply has the remote address in the other field, so each entry with a prefix needs two rules. It would halve what a tenant may have.
- **Trying with no address first, and with all of it if that fails.** It needs no new rule, but trials fail all the time: each new UDP flow is tried as a reply.

## What is left

- **IPv6 still costs 13 flows for each address.** Open vSwitch 3.1 has prefix trees only for IPv4 unless a table's `prefixes` is set in its database. So `ADMIT6` keeps 64 bits of both addresses, and `ROUTE` all of the destination.
  The gateway also still copies the source for `SUBNET6`, and needs a twin of `INSIDE`.
- A group's rule copies for all that its entries have in common. One with a `/32` for SSH and a UDP port that is open to all makes every client who calls in cost flows of its own.
- A balancer's draw copies the client's address, and a group that lets in UDP by port costs a flow for each source port of its own datagrams.
- No filtered connection can be offloaded, since flows match the tracker's tuple. `experiments/cached-flows/` has unfinished patches for that and for `COMPARE`.
