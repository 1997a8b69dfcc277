# IPv6 beside IPv4

**Problem.** Every IPv6 packet was dropped. The rules for connections had taken dozens of fixes, all 16 registers were named, a connection's mark was full, and one path
used all six visits that the user-space tracker allows. A second pipeline would have needed each fix twice.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| How do rules know an IPv6 port? | Its IPv4 address is its alias. One more rule on the span | A second address book: as many rules, but it repeats each port's groups, and needs 128 bits of registers that live across the tracker. So ports need IPv4 |
| One source for both families? | `Twins` rewrites the IPv4 base rules, and throws for one that it cannot. Two twins are written out | A family as a parameter of every class: the same rules, but a new rule could forget a family |
| Which address does a port get? | EUI-64 of its MAC, so that SLAAC and DHCPv6 agree | Counting up, which a guest with only SLAAC cannot know |
| Where is IPv6 admitted? | In a table of its own | In `ADMIT`. Its rules name no family, so a pair of 0.0.0.0/0 would have let any IPv6 in |
| Who holds a public prefix's rules? | The subnet, which repeats its router's outlet and shares its zone | A seat and a zone for each prefix |
| How does a prefix wait between tenants? | As a multicast IPv4 address made from its low 28 bits, in the table of released addresses | A second table, with its own settling, restoring and snapshot section |
| For what does a gateway answer? | Addresses that ports have | The whole prefix. A scan would fill the physical router's cache, and the zone |

## Cost

A tenant with no IPv6 has the rules that it had, and a `Port` is no larger, since the fields that most ports lack now share one object.
Applying a change to such a port allocates 6,856 bytes against 6,780, and compiling it 7,312 against 7,240; the times differ by less than their noise.
Every switch has more base rules: 317 became 495, and then 457 once a rule that uses nothing of IP served both families instead of getting a twin.
To send them only to switches with IPv6, the chassis layer would have to count tenants for a rule. That was not tried.

## What went wrong on the way

- **Packet Too Big never reached the sender of fragments,** for two reasons that the packet model found in its first rounds. The user-space tracker calls an error invalid
  if it quotes a fragment, so the agent now leaves the fragment header out of its quote. And an error for a server is judged by a note that only a whole reply
  leaves. IPv4 never needed one there, since its fragments are cut again. Waiving the rules where there was no note [leaked](bugs/packet-too-big-outlives-a-revocation.md).
- **The note holds 32 bits of address.** The first design passed every Packet Too Big for a connection that the port owns. The second took a rule with a range, which was [still too much](bugs/ipv6-errors-go-by-their-source.md). Now the agent reads the address from the quoted packet.
- **An alias is no identity.** A port can change its IPv4 address while an IPv6 connection lasts, so a noted alias may be another port's. A filtered port no longer goes by it.
- **An unknown alias must lie in its subnet.** The check for forged sources asks whether the alias is on one of the router's networks, so a free address stands for its subnet's last.
- **A later fragment does not show its protocol.** The tracker tells it for associations. A router's ping is not tracked, so it sends any later fragment back to a sender that may ping.

## What the packet model has shown

It draws 705 pairs of features in about 150,000 packets. On a busy machine a run took 211 s, against 162 and 192 s with IPv4 alone.
Of four fresh seeds in user space, two passed. Two met [a fault that is fixed now](bugs/fragments-hide-a-tcp-servers-port.md), one in each family, and one of them also
an error that the model demanded and the manual does not.

On the kernel, a run with only IPv6's conversations and without metadata and names was stopped after 19 rounds and 9,700 packets, with nothing wrong. No run there has been finished.

## Not done

- `tern addresses` lists no prefixes, and `apply --in-parts` does not keep `auto` from taking a prefix that a later part names. That part then gets a 409.
- IPv6 from outside shares the router's zone, and so its limit on connections, with source NAT.

## Rare cases

These details of [the manual](../docs/ipv6.md) hold as of 0.8.0.

- An error goes through the hypervisor's agent if it is for a filtered server, or for a client whose switch has learnt the connection again from a reply. Such errors are dropped while the agent is down, and if they come in fragments.
  A port takes 1,000 of them a second from one address, and 5,000 from one network or from the outside. Past that, it takes none from there for a second or two.
- The user-space datapath drops an error from outside that quotes a fragment.
- DHCPv6 from one port's `ip6` to another's is UDP like any other.
- The gateway answers solicitations for the ports' addresses, and for those that a static route leads to a port, with the router's outside MAC.
- A router answers no ping at `fe80::1`.

## In the rules

A port's IPv4 address is the *alias* of its IPv6 one. Where a rule for IPv4 loads an address into `ADDRESS`, its twin for IPv6 looks the alias up in `ALIAS`.
So both families share the rules for identities, remote groups and next hops. `Twins` makes IPv6's base rules from IPv4's.
Groups are tried with the top bit of `GROUP` set, so no allow rule serves both.
Rules cannot read the connection of an error for a server. For IPv4 it is noted in the label. For IPv6, and for an outside address, the agent reads it from the quoted packet.
