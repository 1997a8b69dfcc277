# One packet model

**Problem.** There were two models, which never ran together. `Reachability` knew routes, appliances and spoofing, on dummy ports. `Journeys` knew NAT, live migration and shared addresses,
and compared only addresses and ports. Neither knew fragments, ICMP errors, resets, sizes or a switch that lags. Twelve recorded bugs have "fragment" in their name, and the models found none of them.
[The manual](../docs/testing.md#the-packet-model) says what the new one does.

## Decisions

| Question | Chosen | Not chosen, by reasoning alone |
| --- | --- | --- |
| What is known of a connection? | The least that each switch must know, and all that may know anything. The first decides what is required, and the second what is forbidden | To simulate the claims. That is the compiler again, and would change with each of its fixes |
| What does a lagging switch do? | The packet is led from switch to switch, and each goes by the intent that it holds. So a revocation at the receiver counts while the sender lags | To permit whatever the old or the new intent allows. That misses a revocation that one end already has |
| Whose frame is this? | Each packet has a serial in its IP id, which survives NAT and fragmentation. Its verdict is kept for the run | To compare each batch's frames. A late leak is then blamed on another packet, or never seen |
| When is a packet refused? | When witnesses have passed through every tunnel and agent after it | A silence. On a slow machine that passes every test |
| How are pairs covered? | Upheavals come from a deck, five in a row at one guest, and most conversations are at that guest. The run goes on until no pair is missing | To aim each draw at a missing pair. One conversation could then not be replayed alone |
| What about an open bug? | The conversation ends before that packet, and the verdicts stay as they are | To permit the packet. The allowance would outlive the bug |
| And one that makes a switch forget, or contest? | The verdicts follow it, for [a pair's holders](bugs/peers-forget-when-a-pairs-holders-change.md) and for [TCP that both ends forgot](bugs/connection-stalls-when-both-ends-forget.md) | To end the conversation, just where leaks are likeliest |
| Time? | A conversation ends after 15 s of silence. So a slow machine draws less, and judges no differently | To let memories fade. Open vSwitch 3.1 gives an expired flow another outside port |

## What it found

- [A revoked flow resumes behind an appliance](bugs/revoked-flow-resumes-behind-appliance.md).
- [A SYN against a half-open entry is misjudged](bugs/syn-against-an-entry-is-misjudged.md).
- [An unfiltered server's fragments contest a flow](bugs/unfiltered-fragments-contest-a-flow.md), in a fix that was minutes old.
- [An opener's fragments teach a gateway nothing](bugs/openers-fragments-teach-no-gateway.md).
- [Fragments for a shared address on the gateway come only in part](bugs/shared-fragments-come-in-part.md).
- [A revoked flow's errors pass while it is contested](bugs/contested-flow-passes-revoked-errors.md), and [a guest is nudged for another's call](bugs/nudge-for-a-sharers-call.md).
- [A stale pin refuses the next member](bugs/stale-pin-refuses-the-next-member.md). This was first blamed on the model, with no replay. That verdict is as it was again.
- [A call through a migrating appliance is contested](bugs/call-through-a-migrating-appliance-is-contested.md), and [so is a ping with an unproven reply](bugs/unproven-echo-reply-contests-a-ping.md).

On the kernel datapath:

- [A SYN against a gateway's turned entry is lost](bugs/syn-against-a-turned-entry-is-lost.md).
- [TCP that had fragments stalls when its port becomes filtered](bugs/filtering-stalls-tcp-that-had-fragments.md).
- An early run lost seven packets of UDP-Lite that were required. [The kernel's tracker is at fault](bugs/kernel-loses-udp-lite.md).

In the balancers' rules, before they were merged:

- No filtered TCP client got a pin, so a new member broke open connections.
- At a migration's destination, a member lost its balanced answers, and its direct SYN-ACKs for a client on the same switch.

## Balancers

| Question | Chosen | Not chosen, by reasoning alone |
| --- | --- | --- |
| Which member? | Any one. The packet is required only if every member would have to take it. Later ones must follow it while it is pinned, or the members are as they were | To copy the hash, which would hold the rules to themselves. To ask `tern trace`, which knows no lagging switch. The trace must name the member that was seen |
| Which are down? | Those that drain. A round waits until no other is, and judges no choice while a switch is held back, or if the leader has changed a balancer meanwhile | To answer health checks. The leader acts at times of its own, so verdicts would depend on the machine's speed |
| Is a seed repeatable? | Guests get fixed IPv6 addresses, since allocated ones differ between clusters, and so would the draws | |

## Wrong guesses

Each of these was the model's fault, or the manual's silence.

- **A gateway keeps a port.** In user space, a connection that is opened again after a reset gets the next port, also through a floating IP. The model lets such a SYN have any.
- **The first way that fits a frame is its way.** Two gateways, of which one lags, each draw a member for their copy. The model credited a frame to the wrong one, and then forbade the other's.
- **Between unfiltered ports everything passes.** A route's next hop takes a reply only if it has or lists the destination, filtered or not.
- **A reset always passes.** A tracker believes only the exact sequence number, and one that picked the connection up in the middle does not have it. So a reset is required only where every switch saw it all.
- **Both ends need one reading.** Between two outside addresses, two guests that each call the other get through, though neither lets anything in. Each tenant sees only an outside host that it has called, as it would across two gateways.
- **Replies are for the port that asked.** Those for a host behind an appliance follow the route, also to a port that has replaced the appliance. That port's own egress rules must allow the connection.
- **An error about the MTU goes to the sender.** It goes to the source address: to both switches of a migration, and to the owner of a shared address.
- **An error counts only as its connection.** One from a router on the way also passes a rule that lets in everything from that router's address.
- **An heir never gets replies.** While a switch lags behind a port's deletion, that port still sends from its address. The others take it for the heir, which gets the replies if its own egress rules allow the connection.
- **An unfiltered port vouches like any other.** Its fragments are not tracked, and the kernel's tracker never catches up with a TCP connection that has had some.
- **A flow with no ports is its own.** Sent to its sender's own outside address, it comes back as its own reply. The model does not draw that.
- **An error about the MTU always finds its sender.** It returns through the port's first switch, which relays nothing while it has yet to hear of a migration. That looked like a fault of GRE on the kernel datapath, where a seed draws other packets. With the same packets, user space lost it too.
- **A SYN-ACK needs a switch that saw the SYN.** A migrating guest may hear that at its source.
- **Metadata fails on the kernel datapath.** The model's hypervisors have no `--metadata`, so their services start at the first served port. Emulated, that took 100 s, and the model asked for 60. With the option, `tern-attach` waits for them.
- **Every segment renews an entry.** One side's do not, where the user-space tracker has picked a connection up. On a busy machine such an entry expired, and the gateway gave the next another port.
- **A member's switch checks an error's target port.** It checks only the connection and the groups. So a gateway that lags still gets an error to the member of a listener that is gone. Seed 9102, conversation 15198.
- **An answer is measured once.** One that a member's switch sends both ways reaches the gateway twice, and gets two errors about the MTU. Seed 9401, conversation 5014.
- **A gateway's error finds the member that answered.** It follows the draw, which the model cannot know while no request has arrived. It sends no oversize answer then. Seed 9102, conversation 182204.
- **A balancer opens nothing.** Whoever gets a client's address may get its answers as first packets, if its own ingress rules allow them. So it is with any server.

## What it does not draw

An appliance is only one end of its connections, and passes nothing on. SCTP, DCCP and UDP-Lite, and guests that use one port through a router, meet no upheaval within a flow. There is one gateway at a time, and its failovers are the operator's.
DHCP and VRRP are not sent. A migration that a lagging switch has yet to hear of promises nothing to packets that start or end there.

## Bugs that it finds again

`tools/packet-mutants 1` undid each fix, on the user-space datapath and with the rules as they were when the model was merged. It played one seed of 84 rounds, which passed with no fix undone.
Each finding's story was read. It found these 13 of the 16 that were tried.

| Bug | Round | The packet |
| --- | --- | --- |
| [crashed-client-cannot-reconnect-from-its-port](bugs/crashed-client-cannot-reconnect-from-its-port.md) | 2 | lost: a SYN between the ports of an open connection |
| [errors-miss-servers-with-narrow-rules](bugs/errors-miss-servers-with-narrow-rules.md) | 0 | lost: a client's own error |
| [forged-source-passes-closed-group](bugs/forged-source-passes-closed-group.md) | 20 | leaked: a SYN from outside with an inside source. Only the gateway's half of the fix was undone |
| [fragments-lost-between-floating-ips](bugs/fragments-lost-between-floating-ips.md) | 0 | lost: ESP in fragments, on a hairpin |
| [fragments-lost-for-guest-on-gateway](bugs/fragments-lost-for-guest-on-gateway.md) | 0 | lost: a reply in fragments |
| [fragments-open-closed-ports](bugs/fragments-open-closed-ports.md) | 8 | leaked: an answer in fragments |
| [large-packets-vanish-between-networks](bugs/large-packets-vanish-between-networks.md) | 0 | leaked: a witness's packet, too large for its network |
| [migrating-port-sends-without-any-group](bugs/migrating-port-sends-without-any-group.md) | 65 | leaked: the SYN-ACK for a refused SYN |
| [new-port-inherits-nat-connections](bugs/new-port-inherits-nat-connections.md) | 50 | leaked: a reply to the address's next holder |
| [own-floating-ip-unreachable-on-gateway](bugs/own-floating-ip-unreachable-on-gateway.md) | 0 | lost: a hairpin that had to go back into the tunnel. The same line mends that, so this is not the bug's own symptom |
| [servers-not-told-of-mtu](bugs/servers-not-told-of-mtu.md) | 1 | lost: the error for a server's large answer |
| [vlan-tags-reach-the-uplink](bugs/vlan-tags-reach-the-uplink.md) | 0 | leaked: a tagged frame, to another guest |
| [way-out-reaches-tunnels](bugs/way-out-reaches-tunnels.md) | 11 | leaked: UDP to port 6081 |

It missed three leaks. `PastLeaks` now plays such upheavals in a fixed order, for 14 rounds. With each fix undone once, it finds those three and seven newer ones. Each finding's story was read.

| Bug | Round | Why it had been missed |
| --- | --- | --- |
| [flow-outlives-its-floating-ip](bugs/flow-outlives-its-floating-ip.md) | 10 | It needs one order of upheavals |
| [fragment-bursts-pass-closed-groups](bugs/fragment-bursts-pass-closed-groups.md) | 13 | What escaped was held by the receiver's tracker. The sender now has no group, so an unfiltered receiver tracks nothing |
| [unanswered-flow-outlives-its-rule](bugs/unanswered-flow-outlives-its-rule.md) | 2 | Both ends lost their ingress rule. The client must keep its own |
| [idle-connection-turns-round](bugs/idle-connection-turns-round.md) | 6 | The same. What leaked first was an error about the connection |
| [removed-members-flow-resumes](bugs/removed-members-flow-resumes.md) | 10 | The verdicts permitted an answer by another listener |
| [reused-ipv6-address-inherits-flows](bugs/reused-ipv6-address-inherits-flows.md) | 12 | They permitted a server's heir to answer the outside with no egress rule |
| [flows-of-a-pair-pass-to-its-heir](bugs/flows-of-a-pair-pass-to-its-heir.md) | 8 | |
| [next-instance-inherits-flows](bugs/next-instance-inherits-flows.md) | 8 | |
| [server-reaches-its-clients-heir](bugs/server-reaches-its-clients-heir.md) | 12 | |
| [contested-flow-passes-revoked-errors](bugs/contested-flow-passes-revoked-errors.md) | 2 | |

Two more need a seed. Seed 0 found [a stray nudge](bugs/nudge-for-a-sharers-call.md) before its second fix, and its mutant was not played. Seed 201 finds the gateway's part of [revocation-goes-by-a-guess](bugs/revocation-goes-by-a-guess.md) in conversation 3083, and `PastLeaks` misses that.
It is not drawn that [a next hop lacks the pair](bugs/next-hop-without-the-pair-gets-its-flows.md), or that a tap is replaced under its label.

The command has more, which were not played to the end. Most need several upheavals in one order, so they may take more seeds. `replies-through-appliance-dropped` cannot be found, since no appliance passes anything on.

## Cost

The default seed has about 100 rounds and 175,000 packets, and covers 795 pairs. It takes about five minutes on a busy machine.

Under emulation a round took 25 to 30 s on that machine, and now takes 10 to 20. Each of these was timed once there:

| Change | Before | After |
| --- | --- | --- |
| The TSC as the clock, no random addresses, and two smaller options of the kernel: five starts of `ovs-vsctl` | 0.70 s | 0.43 s |
| An archive of classes, and later compiling: an agent and its services start | 60 s | 28 s |
| The rack keeps its files in `/proc` open: one look at 18 threads | 9.7 ms | 1.4 ms |
| 16 fragmented datagrams at once, since only the user-space tracker needs 4: exchanges in a round | 110 | 80 |

A guest with one core took 250 s to the end of its first round, and one with two took 170.

## Running and extending it

| Verdict | Meaning |
| --- | --- |
| required | It must come out at one interface, once, with every byte as expected |
| permitted | It may come out so. The manual promises nothing, as for a copy, or where both ends have forgotten a connection |
| forbidden | No frame of it may come out anywhere |

Each packet has a serial, so a frame is judged however late it comes. After each round, witnesses send packets through every tunnel and agent, and a refusal is proven when those have passed.
`tern trace` must agree with the model too. A balancer may choose any one member, and must then keep to it. The model runs no health checks.

| It draws | Among |
| --- | --- |
| families | IPv4, IPv6 |
| paths | switched, routed, appliance, shared address, source NAT, floating IP, public prefix, hairpin; a balancer from inside, or through the gateway |
| placements | one switch or two; on the gateway or off it; filtered or not |
| protocols | TCP, UDP, ping, and those with no ports |
| packets | data, resets, reused ports, reordered fragments, oversize, ICMP errors; either end first |
| upheavals | revocation, cold and live migration, new addresses and prefixes, replaced ports, handover, moved floating IPs, another way out, failover, members that come, drain and go, changed balancers, forgetting, restarts, absent agents, switches that lag, and random changes |
| besides | spoofing, stale MACs, odd frames, bursts of fragments, ARP, solicitations, extension headers, forged advertisements, careless plugging, SCTP and its like, and guests that use one port through a router |

A run goes on until a packet has combined each pair from two of the first six rows, and fails if one is never drawn, or if it judged under 10,000 packets. A failure prints its seed, and the story of the one conversation that went wrong.

| Option | Meaning |
| --- | --- |
| `-Dtern.rounds=N` | play at least so many rounds |
| `-Dtern.conversation=N` | with the seed: play the upheavals, and send only the conversation that a failure named |
| `-Dtern.known.faults=true` | also require the packets that an open bug loses. `KnownFaults` lists them |
| `-Dtern.trace.one.in=1` | trace every first packet |

A second, short test plays `PastLeaks`: upheavals in the orders that have led to leaks.

**To add a feature,** write one file in `model/features`, and list it in `Features`. It implements a role of `Feature`, such as `Path`, `Protocol`, `Move` or `Upheaval`, or else `Family`.
Its `never()` names what it cannot be combined with. All its other pairs must then be drawn.

On the kernel datapath, a run takes 40 minutes.
