# Flows whose ports the tracker does not read

## Problem

The user-space tracker takes all SCTP between two addresses for one flow, before Open vSwitch 3.2, and all DCCP and UDP-Lite in any release. So
[a peer reached closed ports](bugs/sctp-ports-pass-as-one-flow.md). Rules can read SCTP's ports, except in later fragments. `miniflow_extract` in `lib/flow.c` reads none for the other two,
so no rule can tell their replies from anything else. One path already uses all six of the visits to the tracker that this datapath allows.

## Options

| Option | Why not |
| --- | --- |
| Judge every such packet as a first packet. Built, and undone | No association works between an egress rule and an ingress rule |
| Keep the opener's ports in the label | Two hosts share one entry, so all but the last association would lose their replies. The label has no 32 free bits |
| Write the ports into an address for the visit | Fragments and ICMP errors have the true addresses. SCTP only |
| `learn` the reverse ports. Tried on a bare switch: replies passed, and 0 of 20 to other ports | SCTP only. A stranger could fill the table, whose limit all tenants would share. It would need the claims a second time in rules, for ports and for gateways |
| The agent dresses the packet as UDP for the tracker | Two trips at each end, true UDP flows would mix with it, and a gateway would have to mend three kinds of checksum |
| The agent only checks a reply's ports, under the tracker's roles | It closes the ports, but associations in opposite directions would still share one opener, so a revocation would miss one |
| The agent remembers each association, and gives the verdict | Chosen |

## How it works

Groups name no ports for these protocols. So the rules judge a packet in both parts, and hand it over with the two verdicts and the sender's claim. `KnownPart` in the agent then does what `Roles`
and `Guesses` do in rules, and makes the same claims. An end with the agent therefore works with one that has the kernel's tracker, and a migration needs nothing new. A gateway asks the
same question, with the outside in the port's place.

The tracker still joins fragments, translates, and places ICMP errors. A packet that comes back from the agent starts its count of visits anew, so no path gains one.

The rules ask unless the agent has said that this tracker reads a protocol's ports. So a missing agent closes these protocols, and opens nothing. The agent says so on the kernel datapath
if the kernel has the protocol, and for SCTP as soon as it is handed a packet whose ports the tracker has read.

**A wrong guess.** The tracker hands out a datagram's fragments in their order, so the agent at first kept only the last first fragment's verdict. One test in 18 then lost a datagram.
The likely cause is that the datapath runs a packet that misses its cache before one that hits. Later fragments now wait for their first.

The packet model found another: a packet from the agent has no input port, so a guest's SCTP to its own address came back to it. Putting the port back by a rule lost the packet at its next visit to the tracker, so the agent names it as it hands the packet back.

## Cost

Packets of 1,200 bytes between two hypervisors in namespaces, all on four shared cores, in one run:

| | UDP | SCTP through both agents |
| --- | --- | --- |
| One way, median of 200 | 0.39 ms | 1.15 ms |
| Arrived of 12,000, at 4,000 a second | all | all |
| Arrived of 30,000, at 10,000 a second | all | 19,998, as the allowance is 5,000 a second |

Two ends on one hypervisor forget together when its agent restarts. So do all when the rules are upgraded, unless a packet passes in between. A server is then heard again once its client has sent.

## Limits

These hold as of 0.8.0, also for protocol 58 in IPv4. A restart of the agent makes that end forget its flows, as a restart of Open vSwitch does.

| Limit | Value |
| --- | --- |
| Packets of one port or outside address, both ways together | 5,000 a second, in bursts of 10,000. Past that, all are dropped for a second or two |
| Packets of one sender that the port refuses; that come from outside and are not answered yet | 100 a second; 2,500. Past that, only this sender's are dropped |
| Packets from all addresses that have had no answer, if they come from outside or no ingress rule allows them | another 5,000 a second |
| Flows of one hypervisor | 32,768. Past that, the port with most loses its idlest |
| Silence after which a flow is forgotten | 5 minutes |
