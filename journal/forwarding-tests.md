# Testing with real stacks, and on the kernel

**Problem.** Release 0.2.0 passed its packet tests, yet leaked between tenants and broke connections as soon as real machines
used it. The tests sent hand-made frames through dummy ports, always plugged in rightly. Their model described what the compiler
did after a migration, where it should have said what a tenant expects. No test ran the kernel's datapath.

| option | verdict |
| --- | --- |
| Scenarios in Python, beside the namespaces | A second cluster fixture, and the seeded model in Java could not use it |
| Controllers and tests inside QEMU | Not tried: under emulation even `ovs-vsctl -V` takes 0.3 s |
| **Scenarios in Java; a small Python rack that only owns namespaces and sockets** | Chosen. The rack runs here or in the guest behind the same pipe, so each scenario is written once |

The guest mounts this machine's `/usr`, so there is no image to build, and both datapaths run the same Open vSwitch.

## What fails on 0.2.0

We copied the tests onto 0.2.0, and changed only how a machine is rightly plugged in: by number.

| test | user space | kernel |
| --- | --- | --- |
| `TrafficTest` | 0 of 6 | 0 of 6 |
| `PluggingTest` | 16 of 21; 2 more use fields that it lacks | not run |
| `ConnectionsTest` | 22 of 29 | 13 of the 26 then written; 4 more met a fault in the rack |
| `OddPacketTest` | 6 of 14: fragments | 5 of 14: IP protocol 0, and fragmented pings; 4 more met that fault |
| `NoisyNeighbourTest`, with a table of 66,536 | 3 of 4 | 4 of 4 |
| the seeded model, with one kind of trouble at a time | plugging mistakes; open connections | odd packets |

Two of the 16 plugging failures came before we mended a check that counted a tenant's own ARP reply as a leak, so they prove
nothing.

## What they found in the new code

All three showed only on the kernel's datapath.

- A packet that lies about its IP length gets its sender's next packets dropped. No rule can prevent it; see
  [the limits](#limits-of-open-vswitch). The tests expect only that other senders are unharmed.
- A flood of new flows kept another tenant from connecting for 15 s, because the kernel queues all ports' cache misses together.
  There the test expects only that cached flows go on, and that new ones work afterwards.
- A port was `up` while its interface still had an `ofport_request`. With the controllers killed at that moment, the next tap of
  that name got the seat, and another tenant's packets. A port is now `up` only once the request is gone.

## Wrong guesses

**Knowing that a packet was dropped.** A timeout for each of 19,000 verdicts is too slow, so the rack waits until the switch's
threads sleep. At first it looked twice at their states. On a very busy machine one run lost a frame, probably because a packet
passes among several handler threads. It now also compares their counts of context switches, which shows that all slept at one moment.

**Who remembers a connection.** The model first let an end learn a connection by sending on it. But a switch that has forgotten
cannot tell an opener's packet from a reply, and is sure only once it has received one. Where neither end is sure, or a port's IP or
MAC has changed, the model now permits what today's rules allow, promises nothing, and ends that conversation. Seeds 0, 3, 4 and 5
each showed one such case. Every other verdict on an ordinary packet is exact.

## Features in pairs

[The packet model](packet-model.md) has since replaced this test. `UpheavalsTest` put two tenants with the same addresses through seeded migrations, failovers, restarts, address changes and revocations, with a hundred
connections open. Its model knows source NAT, floating IPs, live migration and shared addresses from the manual alone. The test plays the external network
as a hub, so a former gateway gets every packet too, and it leaves old taps plugged in. A reply is promised while one end of each leg of its way
remembers the opener. Where none does, it is only permitted.

It found [a revoked connection that resumed](bugs/revoked-outbound-connection-resumes.md), [a server that never learnt its
connections](bugs/arriving-server-never-learns-its-connections.md) and [a sharer's own copy](bugs/sharers-own-packet-spoils-its-connection.md). It also
caught two mistakes in new fixes. One was a seventh trip through the user-space datapath, which allows six.

Its frames carry no data, so TCP's windows are left to `SequencesTest`. It has no appliances, fragments or lagging switches, and its failovers are the operator's.

## Cost

On a shared machine, the five classes with real stacks took about 3.5 minutes in user space. On the kernel a guest takes about 40 s
to be ready, and a test 7 to 20 s. That is too slow for CI, so it is one command, `tools/kernel-test`.

## Limits of Open vSwitch

Beside [the four windows](../docs/switches.md#limits-of-open-vswitch), these hold as of 0.8.0. They cost only packets.

| Limit | Remedy |
| --- | --- |
| On the kernel datapath, `ovs-appctl revalidator/purge` during a flood of new flows can end Open vSwitch 3.1.0. | Do not run it then. Tern never does. |
| All guests share the room for incomplete datagrams, so one can delay the others' fragments. | None. |
| On the kernel datapath, a packet that lies about its length can block that protocol from its own sender to its receiver. | It ends with the switch's next change, or after 10 quiet seconds. |
| On the user-space datapath, a datagram to or from a filtered port may have 32 fragments, all but the last of 400 bytes or more. The same goes for a balancer's unfiltered member, in its listeners' protocols and in IPv6. A filtered port also loses IPv6 fragments with destination options behind the fragment header. | Use the kernel datapath. |
| The user-space datapath does not finish checksums that a guest leaves to its NIC, so that guest gets no TCP. | Give a virtio NIC `csum=off`, or run `ethtool -K eth0 tx off` in the guest. On Open vSwitch 4.0, set `other_config:userspace-tso-enable=true` before `ovs-vswitchd` starts instead; on 3.1 that does not help across a tunnel. |
| The user-space datapath drops tunnel traffic for a moment when a device of its host comes or goes, such as a tap or its feeder. | [Start it with `--disable-system-route`](../docs/guests.md#live-migration). |
| While `ovsdb-server` is stopped, the switch answers no controller, and the user-space datapath forwards nothing. | Start it. |
