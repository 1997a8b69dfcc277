# Side by side with OVN

[A fair race](race.md) has replaced this one.

## Question

The simulated switch is ours, and cheap. Does the speed hold on real Open vSwitch, against the system that people use today?
The targets, on 200 switches: a tenth of OVN's p99 at 50 changes/s, and ten times its sustainable rate.

## Method

OVN 26.03.2 and Tern ran one after the other on cores 0 to 15 of a 32-core virtual machine, over the same build of Open vSwitch
3.7.0 (dummy datapath, `nice 15`, no packets). OVN had three-member northbound and southbound databases, one `ovn-northd` with four
threads, and an `ovn-controller` for each switch. Tern had three controllers in each layer, with default settings.

Both got 15 ports a switch, in Zipf(0.8) tenants that span up to a fifth of the switches, each with a router and a security group
that names itself. Changes arrive in an open loop for 10 to 15 s a rate: 30% add a port, 30% delete one, 20% move one, 18% edit the
group and 2% renumber a subnet. Interfaces are plugged and unplugged as ports come and go. Tern's side is:

```sh
taskset -c 0-15 tools/ovs-bench.py /tmp/run --switches 200 --warm-up 200 --seconds 15 --rates 10 50 200 500 1000
taskset -c 0-15 tools/ovs-bench.py /tmp/run --switches 50 --warm-up 500 --seconds 15 --rates 50 200 1000 2000
```

OVN's harness is not in this repository. The tables time added ports, from when they were due. For OVN the clock stops when the port is
claimed and a flow monitor has seen its MAC on each of the tenant's switches; up to 15 a second are timed. For Tern every one is
timed, until the `wait=installed` answer, which includes the way back but does not wait for the interface.

**The machine was never quiet.** Other builds and benchmarks were free to use the same cores. "Busy" is how many of the 32 cores were in
use just before Tern's and OVN's turns. The last rows are OVN's figures from an earlier day, with the same harness and 16 cores of such a
machine, and are the fairer ones to hold Tern against. With 24 to 240 samples at the low rates, p99 is close to the worst sample.

## Results

p50 / p99 in ms. Every run is listed.

| 200 switches | busy | 10/s | 20/s | 50/s | 200/s | 500/s | 1,000/s | first load |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Tern, run 1 | 22 | 31 / 75 | | 39 / 250 | 242 / 757 | 1,079 / 2,721 | 2,809 / 5,388 | 2.3 s |
| Tern, run 2 | 7 | 11 / 15 | | 10 / 23 | 17 / 109 | 229 / 611 | 709 / 1,954 | 1.6 s |
| Tern, run 3 | 1 | 10 / 15 | | 11 / 23 | 45 / 179 | 321 / 974 | 467 / 1,404 | 1.0 s |
| Tern, run 4 | 20 | 14 / 25 | | 15 / 274 | 206 / 578 | 531 / 1,334 | 1,067 / 2,916 | 1.8 s |
| OVN, run 1 | 25 | 1,123 / 3,892 | 2,933 / 6,790 | 6,748 / 10,519 | | | | 31 s |
| OVN, run 2 | 14 | 277 / 649 | 666 / 2,216 | 5,581 / 11,900 | | | | 20 s |
| OVN, run 3 | 18 | 247 / 646 | 708 / 3,093 | 2,790 / 6,298 | | | | 14 s |
| OVN, run 4 | 18 | 599 / 1,413 | 1,741 / 6,225 | 8,621 / 15,682 | | | | 20 s |
| OVN, earlier day | | 123 / 517 | 197 / 707 | 931 / 4,792 | 14,318 / 21,682 | | | 10 s |

| 50 switches | busy | 50/s | 200/s | 1,000/s | first load |
| --- | --- | --- | --- | --- | --- |
| Tern, run 1 | 29 | 18 / 33 | 19 / 155 | 88 / 332 | 1.1 s |
| Tern, run 2 | 22 | 8 / 14 | 8 / 18 | 94 / 534 | 0.8 s |
| Tern, run 3 | 20 | 9 / 17 | 9 / 26 | 121 / 489 | 0.9 s |
| OVN, run 1 | 27 | 205 / 646 | 2,408 / 5,800 | | 2.5 s |
| OVN, run 2 | 18 | 72 / 250 | 1,023 / 2,779 | | 2.3 s |
| OVN, run 3 | 20 | 88 / 291 | 791 / 1,989 | | 2.3 s |
| OVN, earlier day | | 17 / 50 | 91 / 470 | 2,572 / 4,441 | 1.1 s |

At 2,000/s on 50 switches Tern's harness gave up each time, because nearly every port had a change in flight.

- **p99 at 50/s on 200 switches: met.** Tern's worst run (274 ms) is 17 times below OVN's best (4,792 ms). Its two quieter runs are
  200 times below.
- **Sustainable rate, as the highest rate tried with p99 under 1 s: met on 200 switches, with no margin.** Tern held 200/s in every run
  and 500/s in the two quieter ones; OVN's best is 20/s. On 50 switches it is 1,000/s against 200/s, so five times.
- Tern installed 196,278 rules on 200 switches, and OVN 1,891,981.

## What bounds it

At 50/s on 200 switches, Tern's controllers used 1.5 to 2.2 cores and the switches 1.3 to 2.1. OVN's agents alone used 7 to 9 cores, and
were short of more. That limit is an effect of sharing cores: on a real fleet each agent has its own machine. On the earlier day, with
only 12 of 200 switches live, OVN gave 25 / 98 ms at 50/s and 644 / 1,178 ms at 1,000/s. Expect a much smaller gap on real hypervisors.

From 200/s on, `ovs-vswitchd` is Tern's largest cost, at 4 to 5.5 cores. The guess was that it spends that on rules. A profile showed
12% in OpenFlow handling, and most of the rest in what its main loop does at every turn: `poll`, `accept` on each listener, and running
each bridge. A bundle costs two turns. Run 1 on 200 switches also had an idle underlay bridge in each switch, which OVN's did not; the later
runs have none.

A cold JVM shows. In run 3, the first 15 s at 200/s had a p99 of 274 ms; in the other runs it was 768 to 1,361 ms. The tables leave that
warm-up out.

## What OVN does that Tern does not

IPv6, NAT and gateways to physical networks, load balancers, DHCP and DNS, broadcast and multicast, QoS, ACL logging, and finding
a port by its interface's id. Those account for part of its ten times as many rules. Its agent also binds a port only when the
interface appears; Tern is told where each port is.
