# What guests are told of IPv6

A port may send from one IPv6 address. Stock guests get theirs in different ways: the kernel alone knows only SLAAC, dhclient only DHCPv6, and systemd-networkd does what the
router's flags say. All must work, with no controller running.

## One address, by two ways

| Option | Result |
| --- | --- |
| DHCPv6 alone | a guest with only a kernel gets nothing |
| SLAAC alone | no address can be chosen |
| SLAAC if the solicitation's source is made from the MAC | not built: unsolicited advertisements would need memory, and a guest with such a source may still draw temporary addresses |
| **Both, with SLAAC only if it gives the port's address** | chosen. The default `ip6` is the one that SLAAC makes |

That leaves guests that draw random addresses. Linux prefers a temporary address as its source, so such a guest would reach nobody, although it has the right address too.
The first design answered no probe for a duplicate. Now the agent answers a probe for an address of the prefix that nobody has, and that looks drawn: the top 32 bits of its low half are not 0.
Linux then gives up drawing after a few tries, and uses the port's address. Windows and NetworkManager were not tried.

A guest's own address is never answered for, so a port that is on two switches cannot collide with itself.

## Advertisements that nobody asked for

The agent watches the table that has one rule for each port, and remembers only what it last said. When the prefix changes, it repeats the old one with no lifetime.

- **A rule that vanishes means two things.** The subnet has lost IPv6, or the port has migrated. Withdrawing the router from a guest that has just migrated would cut it off for a minute.
  So the agent first asks the switch whether the port is still admitted.
- **The first version could tell of an address that had just gone.** A table is read up to 250 ms after its edit, and a repeat that came due in between used the old reading. The first run with real guests showed one
  with a deprecated address that it should never have had. Now nothing is sent between an edit's notice and the reading, and each reading sends what is due, so constant edits starve nobody.
- **A rule could come and go between two readings.** A guest that had solicited meanwhile kept its router, in one run of about ten. The agent now remembers such answers too.
- At most 128 go out in one turn, so 5,000 guests hold up no answer.

No library was taken for the formats. The agent needs four messages of neighbour discovery and a server with no memory, and Netty's buffers, which it has, check every bound. Reverse names use dnsjava.

## At a failover

No advertisement is needed. A prefix is reached at its router's outside MAC, which moves with the router, and the announcement by ARP shows the physical network where that MAC is.
The agent solicits the physical router only from a MAC that it holds: one that it has yielded would draw the traffic back.

## Neutron

Neutron has a subnet for each family, each with a router interface of its own. Tern has one subnet, with one router. While a router has only the IPv4 subnet, the driver could:

| Option | Result |
| --- | --- |
| route both | passes what Neutron forbids |
| route neither | adding an IPv6 subnet would cut off running IPv4 |
| **leave IPv6 out** | chosen |

A wrong guess: that Neutron's default gateway is `PREFIX::1`. It is `PREFIX::`, so the first run refused every default subnet. Gateways now answer at both, by a shorter mask on the same rules.

Of tempest's 8 scenarios for IPv6, 2 pass. The other 6 need two prefixes on a network, or a port with no IPv4 address, and are refused with that reason.

## What it costs

One run each of `tern bench --scale 0.05 --duration 20s --warm-up 15s`, with and without `--dual-stack`, on three cores of a busy machine. The counts are exact. The CPU figures differ by no more than noise.

| | IPv4 | Dual-stack |
| --- | --- | --- |
| Rules on the 200 switches | 175,036 | 222,962 |
| Rules written for a new port; a group's edit; a subnet's move | 39; 12; 1,260 | 81; 51; 2,497 |
| Cores of the input, logical and chassis layers | 1.46; 0.32; 0.67 | 1.55; 0.35; 0.61 |
| The controllers' memory | 2,863 MB | 3,110 MB |

## A counter's first packet

A new floating IP's counters missed one of its first ten packets. The agent asked for the table of addresses, rested 100 ms, and only then read the answer and wrote the counting rule. Only the first packet was lost, because
the switch credits a cached flow's later packets to the rules that it finds when it next looks. Twenty new addresses, each pinged ten times straight after `installed`:

| | The counting rule trails by | Counts that were short |
| --- | --- | --- |
| resting before the reading | 102 to 117 ms | 20 of 20 |
| resting after it | 3 to 18 ms | 0 of 20 |

The window is not closed, and the manual says so. Handing uncounted packets to the agent would close it, but a failover would then send a whole gateway's traffic there.

## Rates and times

These details of [the manual](../docs/guests.md#ipv6) hold as of 0.8.0.

- Advertisements go out on request, each minute, and within a second of a change. They name `fe80::1` as the router.
- A guest asks for its neighbours and its router again every 10 to 30 minutes, unless TCP shows that they are there. Its address and route outlast the agent by over two hours.
- When `cidr6` or `ip6` changes, SLAAC follows at once, and DHCPv6 at its next renewal.
- A port may ask 500 times a second, in bursts of 1,000. Past that its switch drops its questions for a second or two.
- The agent answers solicitations from the switch's own rules.
