# The forwarding pipeline

## Problem

A port's rules go to every switch of its tenant, so each rule that other switches need for it is
multiplied by up to 1,000. And each switch is right only for its own prefix, so isolation must hold
between switches at different groups, and against connections that a switch still tracks.
Remote groups have [their own entry](remote-groups.md). The alternatives below were reasoned about,
not built; the choices were tested on Open vSwitch.

## Two rules for each port across the span

| Option | Span-wide rules for each port |
| --- | --- |
| One each for ARP, routing, switching and each group membership | 4 or more |
| One by address, which loads the MAC and the groups for generic rules; one by MAC, for location | 2 |
| One by address that also holds the location | 1, but frames could not be switched by MAC, so a static route's next hop could receive nothing but its own address |

Two. A migration rewrites one of them, and a subnet's new range the other.

## Stopping revoked connections

| Option | Why not |
| --- | --- |
| Flush the connections when a rule goes | It is not part of a bundle, so it is neither atomic nor fenced, and a takeover can lose it. |
| Label each connection with the rule that allowed it | Deleting one of two overlapping rules kills connections that the other allows. |
| Judge every packet by its connection's first packet, which the tracker supplies | Chosen. |

The cost is that established packets run the allow table on a cache miss, and that a connection
resumes if its rule returns before the tracker forgets it.

## Reused ofports

A connection tracking zone has 16 bits, so it is the ofport, and a later port can inherit it. A
separate zone number would be one more thing to allocate and, in the end, reuse. Instead a connection is
marked with the port's key and means nothing under another mark. That takes one local rule for each port.

Ignoring a foreign connection is not enough. If the new port's first packet looks like its reply, a plain
commit marks the old entry with its direction reversed. The commit has to be forced.

One effect remains: the tracker may reject a new TCP connection whose addresses and ports all equal
those of an inherited one, until that expires. This was not measured. It can only drop packets.

That effect later killed every busy connection of a port that moved away and back. Each binding now has
[a zone of its own](connections.md).

## Telling the receiver where a routed packet came from

A remote group must not match the same address on another of the tenant's networks, so the receiver
needs the source network, and the VNI is taken by the destination's. Routing again at the receiver
would make every port's rules depend on its subnet's router. The source MAC of a routed packet is the
gateway's and carries nothing, so it holds the source network's key until delivery. This reserves one
MAC prefix, and gives all gateways one MAC, which also lets ARP caches survive a subnet's move.

## How it was checked

Until [the packet model](packet-model.md) took that over, `ForwardingTest` compared each frame that left three real switches, byte for byte, with a model of the
API's meaning. With `-Dtern.seeds=10 -Dtern.trace.one.in=1`, 172,590 verdicts and 105,521 traces all agreed.
Those are the seeds that had exposed the fault in `trace` that is described below.

Five faults were put in on purpose, and each failed a test:

| Fault | Caught by |
| --- | --- |
| No check of a connection's mark | the inherited connection; the inherited ICMP error |
| A commit that is not forced | the inherited connection |
| A known connection passes without being judged | the revoked rule |
| Network keys reused at once | a packet crossing tenants from the held-back switch |
| The source network not recovered | the random comparison |

## What went wrong

`trace` agreed with the switches on the one seed that the tests run by default, and disagreed on 7 of 10
when every packet was traced. A static route can send a reply to a third port, which has no connection
for it. Open vSwitch calls such a SYN-ACK or echo reply invalid, and the tracer took it for a first
packet. The rules were right; the tracer was fixed, and the case has its own test.

Open vSwitch updates its cache of verdicts just after it confirms a bundle, so a packet that was dropped
a moment ago could be dropped once more after `wait=installed`. In 200 tries (drop a packet, allow it,
wait, send it again) that never happened, though the test's own injection takes some time. Nothing in
OpenFlow closes the window, so tests of changed verdicts empty the cache, and the test of a new port does not.

## When the MAC decides

Within a network, a frame goes to the port that has its destination IP. The destination MAC decides if no port has that IP, if the frame is for an appliance or a shared next hop,
or if a port with address pairs sends it to a shared address.

## Details of a trace

A trace sends to the MAC that ARP answers for the next hop, which may be one of the subnet's `host_routes`. One with `--from` cannot be ARP. Its 100 MB of heap hold for any tenant within the [limits](../docs/resources.md#limits).
