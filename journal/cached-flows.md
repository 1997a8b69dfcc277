# Cached flows for outside addresses

## The problem

Every bundle makes Open vSwitch translate all its cached flows again, whichever tenant it is for. The simulated switch hides that.
An action that copies a field makes the cached flow match all the copied bits, and the rules copied the remote address into `ADDRESS` for every packet.
So each outside client had flows of its own. With 0.7.0, 2,000 clients of a floating IP made 20,000 flows, where OVN 23.03 had 15.
While another tenant made 100 changes a second, their p99 was 28 ms on a quiet machine and 209 ms on a crowded one, against OVN's 2 and 10.

## The first step

1. **A port loads no outside address.** It has no identity and no groups, so only a `remote_cidr` needs it. A group with prefixes has one rule that copies
   the address as far as its longest prefix reaches, in eighths. That rule matches what the group's entries with prefixes have in common, so SSH from one `/32` costs the clients of port 80 nothing.
   It is the rule that groups with UDP ports already had. `ENTER` copies the source only for guests, and a SYN's direction is told from the port's own address.
2. **A gateway matches the source** against the router's subnets, in place of copying it and looking it up. That takes one more rule for each routed subnet.

The label's note for ICMP errors then has 0 for an outside address. Reading it by matches [failed on the kernel](bugs/kernel-loses-errors-for-a-remote-cidr.md), so the agent does. The label's layout and the tunnels' contents are as before.
Rules 7 take a 0 for no note, and judge the error by its own sender.

The base rules went from 710 to 784. The two new rules of tenants count towards the limits from level 9 on.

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

## The second step

Each change has its own count, so they were not timed one by one.

| Change | What it counts | Before | After |
| --- | --- | --- | --- |
| The agent gives four tables prefix trees for IPv6, and a gateway matches global sources as it does IPv4's | flows for each IPv6 address | 13 | 0 |
| Groups are tried with no address, and then with each prefix length that they have, shortest first | flows for each client of a group that also has a `/32` | its own | 0 |
| A group's rule for UDP matches the leading bits that its ports share | flows for each source port | 1 | 0 |
| A balancer draws TCP by 8 bits of the port and 2 of the address, and UDP by 6 and 6 | flows for 8,000 clients | one each | 546 |
| Address, protocol and port come from the headers, and matches on the tracker's tuple have tables of their own | flows that the translator to tc accepts, of 8 | 4 | 8 |
| `COMPARE` finds a difference in 16 bits by 32 rules, in one look-up | tables for a switched packet | 222 | 113 |
| Only groups with unaligned ranges spell the port, only errors visit `QUOTED`, and groups stop at the first that allows | the same | 113 | 98 |

A group's rule for its prefixes leaves out the ports of TCP's ingress. With them, the benchmark's edit of a group wrote 21 rules, against 11 in 0.7.0, and without them 17. Those are single short runs on starved cores, where changes share groups.

Four bits a step by equality would have taken 18 rules and 16 steps, and eight bits 258 rules. Drawing TCP by the port alone would have left 256 draws for all clients, too few to be even among many members.

The packet model found two faults on the way. A later try of the groups kept the remote group that a shared address had left, and so let that address in as a member.
And no range got its digits, since a match was asked for an `xreg` field, which it keeps as two registers.

## Against OVN

`tools/race traffic`, with OVN 23.03 and Open vSwitch 3.1, on four cores of a busy machine. These are medians of three alternating runs, with their ranges.

| In user space | Tern | OVN |
| --- | --- | --- |
| Cached flows for 2,000 outside clients | 16 | 13 |
| Their p99 while another tenant makes 95 changes a second, ms | 5.5 (4.1 to 5.5) | 5.7 (4.8 to 6.6) |
| The slowest of their 20,000 datagrams, ms. None was lost | 33 (9 to 36) | 11 (8 to 14) |
| Revalidators' cores meanwhile | 0.10 | 0.12 |
| Connections a second, each from a new address: floating IP | 3,920 (3,749 to 4,068) | 3,814 (2,650 to 4,342) |
| Source NAT, each to a new address | 4,368 (4,167 to 4,511) | 4,149 (3,695 to 4,761) |
| A balancer | 3,913 (3,115 to 4,385) | 4,207 (4,171 to 4,469) |
| Tables: switched; routed; balanced; floating IP | 98; 116; 114; 87 | 49; 128; 89; 131 |

| On an emulated kernel | Tern | OVN |
| --- | --- | --- |
| Flows that the translator to tc accepts, of 8: switched, routed or balanced; through the gateway | 8; 6 | 8; 6 |
| Connections a second on two cores, right after the start: floating IP | 271 (265 to 342) | 415 (408 to 494) |
| The same: a balancer | 166 (155 to 199) | 479 (447 to 527) |
| Floating IP, three minutes later, five runs | 367 (295 to 532) | 465 (413 to 569) |

## The third step

Those figures missed OVN's by more than a fifth in three rows, for three causes.

**A note of its own.** The first answer of each filtered connection visited the tracker once more, to leave the note for ICMP errors, and that took a cached flow.
The opener's first packet has all that the note needs, so it is now written with the mark. The port is read from the header, since a register would split the flows that follow by port.

**A balancer's draws.** Each run had to fill an empty cache with some 550 flows, and an upcall takes milliseconds under emulation. OVN has the datapath hash the packet, which differs between hosts, so it cannot draw a lost pin alike.
Fewer bits alone would be uneven: of 64 hashed draws, one of two members gets 35 on average. So a client's first try among the lowest 2, 4, 8 and so on slots is now exactly even, and only further tries are hashed.
`FirstTries` has the rules, 82 of them on a switch with a balancer.

| Flows for TCP's draws, by construction | Before | Now |
| --- | --- | --- |
| 2, 4, 8 or 16 members in the lowest slots | 1,024 | 64 |
| 3; 10 | 1,024 | 112; 136 |
| Any number | 1,024 | at most 256 |

The price is that one client alone has 64 draws, where it had 256. With a power of two they are shared exactly. With 33 members, some get one draw and others several.
Drawing by the port alone would have halved the flows again, but devices that all start from one source port would then meet at one member.

**The agents' idle work.** With no traffic, Tern's emulated machine is 13 to 24% busy and OVN's 3%. Three agents share its two cores, and emulation makes their timers dear.
In 20 s, `ovs-vswitchd` spent 1.8 s, chiefly on their requests, the upkeep 0.7, the guard of the miss queues 0.7, and the answers, the traffic watch and the feeders' review about 0.2 each.

| Connections a second on an emulated kernel; medians and ranges | Tern | OVN | Tern with its agents paused |
| --- | --- | --- | --- |
| Floating IP, three alternating runs | 350 (282 to 398) | 454 (380 to 478) | 502 (490 to 527) |
| A balancer of two members, the same | 422 (394 to 596) | 526 (495 to 605) | 597 (401 to 750) |
| Floating IP, five later runs | 475 (414 to 503) | 644 (478 to 724) | |
| The balancer, the same | 536 (494 to 639) | 723 (580 to 901) | |

**So OVN still opens 1.25 to 1.36 times as many there.** The balancer's gap was 2.9 times, and is now that of any path. The rules and the feeders are not the cause of the rest, since with the agents paused Tern was level or ahead.
No timer was lengthened for this. Each bounds how soon a flood, a bad release or a lost device is noticed. No real kernel was at hand to show what they cost there.

| In user space, three alternating runs on four cores of a crowded machine | Tern | OVN |
| --- | --- | --- |
| Cached flows for 2,000 outside clients | 15 | 13 |
| Their p99 while another tenant makes 95 changes a second, ms | 4.4 (4.2 to 5.0) | 6.7 (5.1 to 6.7) |
| Revalidators' cores meanwhile | 0.09 | 0.11 |
| Connections a second: floating IP | 2,849 (2,531 to 2,878) | 2,081 (2,007 to 2,148) |
| Source NAT | 2,108 (1,951 to 2,744) | 2,190 (2,002 to 2,299) |
| A balancer, and its cached flows | 2,360 (1,817 to 2,402); 64 | 2,137 (2,133 to 2,305); 38 |

## A floating IP with no tracker

`experiments/cached-flows/untracked.py` has the gateway set the address by an action, for whole TCP packets. Five alternating runs in user space gave:

| | Connections a second | Switches' µs for each |
| --- | --- | --- |
| Tern | 3,609 (3,333 to 3,861) | 445 |
| With no tracker at the gateway | 3,711 (3,602 to 3,828) | 436 |
| OVN | 3,696 (3,160 to 3,974) | 436 |

On the emulated kernel the three gave 367, 398 (300 to 453) and 465 connections a second. So the gain is within the noise, and far from twofold.

It was not built. The gateway's entry is also what vouches for the outside when the guest's switch has forgotten a connection, and what translates ICMP errors and keeps a balancer's pins.

## Options that lost

These were reasoned, and not built.

- **A stand-in for addresses that no rule names,** with two rules for each named prefix. Clients inside a `remote_cidr` would still cost flows each, and a stand-in in the note would misjudge errors after a change of rules.
- **Allow rules that match the headers.** That is exact for any mix of prefixes, but a reply has the remote address in the other field, so each entry with a prefix needs two rules. It would halve what a tenant may have.
- **Trying with no address first, and with all of it if that fails.** Trials fail all the time: each new UDP flow is tried as a reply. The second step does so only where a group has asked.

## What is left

- A client that no rule lets in costs a flow for each value of the longest prefix that the groups have for its protocol.
- A group whose UDP ports lie on both sides of 32768, or begin at 0, still costs a flow for each source port of its guests' own datagrams.
- Prefixes are rounded up to 4 bits, and to 16 in IPv6.
- Nothing has entered tc or a network card: Debian's kernel cannot share recirculation with tc.

## The design in short

A switch caches a flow for each value of the bits that an action copies, and translates all its flows again at every install.
So no rule copies an outside address or a client's port for an ordinary packet. A `remote_cidr` is tried last, shortest prefix first, and copies only as far as that reaches.
A balancer draws by 6 to 8 bits for TCP and 12 for UDP. For IPv6 the agent gives four tables prefix trees. No flow of an open connection matches the tracker's tuple, which network cards cannot.
