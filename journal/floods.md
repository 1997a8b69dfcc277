# Broadcast, open ports and announced addresses

## The problem

Tern flooded nothing, and knew every address from its log. So a guest could not bridge, a port could not have its security off, and a virtual IP needed a reserved port and at most 16 sharers.
[The manual](../docs/ethernet.md) says what is there now. The options that lost were reasoned, and not built.

## A flood is two lists

One rule for each network lists its switches, and one on each of those lists its ports there (`Audience`). Nothing from the tunnel goes back into it, so no frame goes round while switches disagree.
These are the first rules that follow from many ports. A change of a port rewrites its own switch's list, and the other only if the set of switches, or the power of two above the count of ports, changes (`Audiences`).

| Option | Why not |
| --- | --- |
| Each port gets a slot, and a rule of its own | The input layer would have to deal out slots for networks and switches, and every flood would try the empty ones |
| Each port's rule names the next, by priority | It depends on other ports just as much, and a chain of resubmits is at most 64 deep |
| The sender makes a copy for each port | The tunnel would carry a frame once for each guest |
| Base rules for each network | A switch with many networks would hold them many times. They come once, under `SwitchFeature.FLOODS`, with the first network that floods |

The limits follow from Open vSwitch's 64 KB of actions and 4,096 resubmits for one frame. **The first guess, 400 switches, was wrong.**
A broadcast reached them all, but an announcement makes two copies for each switch, one for its listeners and one for its agent, and Open vSwitch 3.1 stopped before the last agents.
The limit is 320, which leaves room for a tagged underlay. `WideFloodTest` floods at both limits at once, with three real switches among the 320. One copy for both would about double the span.

**A flood crosses the tunnel to `FLOOD_MAC`**, and the receiver makes the true MAC again from the IP address. So a rule that only knows ports never takes it for one's frame. A VLAN tag as the marker would have cost 4 bytes of MTU.

## Audiences are edited in place

In 0.8.0 each change built its networks' audiences twice and compared them, which [stalled all tenants](bugs/broadcast-stalls-all-tenants.md).

| Option | Why, or why not |
| --- | --- |
| List the span once for each change, and keep the rest | A network of 60,000 ports would still be sorted twice for each port, at 0.14 s a change |
| Charge the tenant for the work | Its own changes would stay slow, and so would snapshots, which nobody pays for |
| **Keep the listeners by network and switch** | Chosen. A change costs its switches' lists, of at most 256 ports, and its network's list of at most 320 switches |

The index is made for the first group that needs it, since a snapshot's records come in any order. A tenant that never had a listener pays nothing.
A change of a port's revision alone does not reach it, so members are compared without that. Otherwise a replica that had replayed would send other holds than one that had loaded.

The index alone would have left one stall. Each network with an announcer had its own rule that listed the span, about 10 KB for 320 switches. A tenant that deleted its last port on a switch rewrote them all, on every switch: by count, 3 GB for 1,000 networks.
So from rules 9 each network calls one rule of its tenant, in `AGENTS`. That is one more look-up for an announcement.

## Groups judge a flood by its headers

Nothing answers from a group's address, so there is no connection to keep. Tracking each copy would also fill the kernel's short queue of deferred actions.
A filtered receiver still visits the tracker once, without committing, because that gives it a budget of resubmits of its own.

**That visit must be a true clone.** The user-space tracker adds left-over fragments, of any tenant, to the batch of whoever visits it, and the rest of the action list then runs on them too.
`FloodModelTest` found such a fragment at another tenant's guest in its round 17. [Shared addresses had the same fault](bugs/left-over-fragments-join-a-shared-address.md).

## The agent limits floods

A rule that makes over 16 copies tells the agent how many. The agent counts for each port, and flags one that passes 50,000 a second, as it does for too many questions.
A meter would need no agent. But the saved rules that a hypervisor restores at boot have no meters, and a rule that names a missing one is refused.

## Routers ask through the agent

Guests find an announced address among themselves, by flooded ARP and neighbour discovery. A router is on every switch of its tenant, so each agent asks when it needs to, and keeps the answer in `ANSWERED`.
Answers to a router and announcements go to all of those agents. So an address moves with every controller dead.

The `learn` action would need no agent, but a guest with a range could fill the table. A record in the log would make a move wait for a commit, and let guests write to it.

## A pair speaks only for free addresses

A review found that admission alone decided what ARP and neighbour discovery could claim. So a filtered port with the pair `0.0.0.0/0` could claim the router's address, or another port's, and draw their packets past all groups.
Before floods a range let a port send, but never draw. Now `SPEAKER` looks the claimed address up, and the frame goes on only if nobody has it, or its sender does. An open port skips that.

The same review found that a port with anti-spoofing could serve DHCP at its client's own MAC, and that a flood from an old port's MAC in a balancer's range passed its receivers' groups. Both are dropped now.
In the agent, an answer from MAC 0 made packets go round, and a full table cost a count of all its keys for each answer.

## Neutron's networks lose nothing

Neutron has no setting for broadcast, so the driver asks for it on every Geneve network. At first that put each project under the limits, where it could have had thousands of hosts, and a refused network could not even change its MTU.

| Option | Why, or why not |
| --- | --- |
| Flood to the first 320 switches, and refuse nothing | A virtual IP would depend on floods that silently miss some hosts |
| Give broadcast only to projects well below the limit | Any project can grow past that |
| **The driver gives broadcast up when Tern refuses** | Chosen. The project then works as it did without floods |

- A network that cannot gain it, below level 9 or in a wide project, is written without. Only a change of the network itself or a comparison tries again, since each try drafts all its ports.
- A port that takes its project past a limit is sent again with broadcast off, first on its own network and then on all. A project that hovers at the limit loses and regains it.
- The driver still adds a pair for each reserved address in a range, so those work with or without.
- A port that asks for what needs floods, and cannot have them, keeps its own address and shows the reason.
- Guests still know a shared address by its old MAC, which is routed to the holder. At first that needed a router, so on a network with none the address went dark until their caches expired.

## The packet model

**Of six seeds of `FloodModelTest`, only 1 and 3 have played to their end.** Four once stopped at bugs that need no flood. None has shown a frame at another tenant or past a group since the fragments above.
The first runs:

| Seed | Stopped in round | Why |
| --- | --- | --- |
| 0 | 62 | [An older bug](bugs/new-syn-is-refused-by-a-contested-entry.md), which needs no flood. It was not played after the review |
| 1 | 12 | An open port was answered for its own address. Two of its rules in `LINK` had one priority |
| 1 | 41 | The first fix had the agent answer no asker with its own MAC, and a required answer was lost. Now the priorities differ instead |
| 1 | 95 | A trace took an open port to answer for a routed address that no port had, as it is meant to, and the model expected a drop. The model has since learnt that |
| 2 | 7 | The model called an open port's ARP from another port's MAC a leak, though it stayed on its network. It now excuses just the bytes that an open port of that tenant and network has sent |
| 3 | 23 | It looks the same, with a solicitation. Its sender was not looked up |

Then came these, in user space, on the rules of `77cd3532`:

| Seed | Result | Why |
| --- | --- | --- |
| 1 | Passed: 107 rounds, 794 pairs, 164,724 packets | The model now names the port that a trace takes to answer, and judges the groups on the way to it |
| 2 | Stopped in round 98 | [An error for a server was lost](bugs/errors-miss-a-connection-picked-up-from-fragments.md). A test then showed that one can also outlive its rule |
| 3 | Stopped in round 86 | The same. So the exception for an open port's bytes covers its solicitation too |
| 4 | Stopped in round 47 | The model's fault. A trace also guesses for the former MAC of a shared address |
| 5 | Stopped in round 26, and so did its conversation alone | [An unfiltered server's answer was lost](bugs/measured-fragments-teach-no-unfiltered-server.md). The shared address and the open port were suspected first, and three trials ruled them out |
| 4 | Ended by hand after four minutes, with no failure until then | With that guess in the model |
| 5 | Its conversation alone passed | With that bug in `KnownFaults`. The whole seed was not played again |

At `a23d1c54`, with the errors mended, seed 3 passed: 131 rounds and 214,516 packets.

**The exception is sound.** The manual lets an open port send from any IP and any MAC that is not reserved, and floods ARP for a free address whatever the groups say. The model draws no reserved MAC for it.
But the excuse beside it took any ARP or solicitation from a MAC of the network, so no false claim could be noticed. Now a neighbour must have sent those very bytes, and be open, or claim its own address or a free one within its pairs.
Only seeds 4 and 5 were played with that, and no mutant has tried it. Questions from the routers' MAC are still excused unread.

Floods are not yet drawn with every other feature. They are single frames between the rounds, and no guest of the model answers for an announced address, so no conversation runs over one.

Both tests of `77cd3532`, for [DHCP](bugs/guarded-port-can-serve-dhcp.md) and for [a subnet with no router](bugs/routerless-subnet-asks-as-its-gateway.md), fail without their fixes.

On the kernel datapath, six cases of `EthernetTest` passed: floods within groups, 256 ports on a switch, and announced and formerly shared addresses. Open ports and `WideFloodTest` have run only in user space.

## What it costs those that use none of it

`tern bench --scale 0.2 --duration 15s` ran three times on each side, in turn, on five cores. Other tests ran on the same machine, and the five were four fifths full, so the times are rough.

| | Rules on the switches | Controllers' cores | Install p50, ms |
| --- | --- | --- | --- |
| before | 754,651 | 3.89, 3.99, 3.70 | 37, 38, 18 |
| after | 754,651 | 4.00, 4.02, 4.01 | 61, 46, 53 |

The mean is 3.9% more cores, where 3% is allowed, and each pair was slower after. The runs before differ by 8% among themselves, so it was [timed again on a quiet machine](figures-0.8.0.md#what-broadcast-costs-those-that-use-none), where no cost showed.

## What is left

- No MAC is learned. Frames for a guest behind a bridge go to every open port of the network, and count as floods.
- Only IP and ARP are carried, with no VLAN tags.
- Provider networks refuse both settings. Their floods would have to cross the uplink once, and not for each switch.
- An open port's own address stays at its own MAC, and routers find only addresses of the holder's own subnet.
- With no agent, floods have no limit.
- Each filtered receiver of a fragmented flood takes 8 + g × (3 + s) of the frame's look-ups, for g groups of its own and s of the sender. That is by reading.
- A port's flooded ARP from a pair's MAC cannot name its own or a shared address as the sender.
- The main job has not been timed with floods in its load.
