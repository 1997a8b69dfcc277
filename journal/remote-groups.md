# Compiling remote security groups

## Problem

"Allow TCP 5432 from group app" has to become rules, and install time follows the number of rules
written on the number of switches. The usual translations put a rule for each member of `app` on
every switch that hosts the database, so each new port, and each new rule that names a group, fans out.

## Options

Three were built, on the same pipeline, in `experiments/remote-groups/`.

- **Expansion.** One allow rule for each member of the remote group and each block of ports.
- **Conjunction**, as in OVN. One clause for each member, one for each block, and one rule that joins them.
- **Address book.** Every switch in the span already has a rule for each port's address, for ARP and
  routing. That rule also calls the allow table once for each of the port's groups, with the group's
  key in a register. Allow rules then name groups and never members.

Two were not built. Carrying the sender's groups in the tunnel header needs a Geneve option, whose
mapping is switch state outside the bundles, and does nothing for egress rules. A bit for each group
in a register would cap a tenant's groups at the width of the spare registers.

The tenant has three tiers (50, 40 and 10% of the ports) and a group of all ports that refers to
itself. A change is shown as rules removed plus added, on how many switches. Compile time is from
scratch: the median of one thread's CPU time. The machine was heavily loaded, and the same cell varied
by up to 2 times between two runs, so the times show only the order of size. The counts are exact.

`JAVA_HOME=<JDK 25> experiments/remote-groups/run`

| Ports / switches | Way | Installed rules | MB | Compile, ms | New port | Port changes tier | New rule with a remote group |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20 / 15 | address book | 748 | 0.1 | 0.15 | 34 on 15 | 33 on 15 | 2 on 2 |
| | conjunction | 1,075 | 0.1 | 0.25 | 49 on 15 | 23 on 10 | 44 on 2 |
| | expansion | 1,265 | 0.1 | 0.14 | 73 on 15 | 29 on 10 | 20 on 2 |
| 1,000 / 800 | address book | 1,607,500 | 167 | 3.6 | 1,604 on 800 | 1,603 on 800 | 100 on 100 |
| | conjunction | 2,408,900 | 171 | 5.3 | 2,404 on 800 | 1,003 on 500 | 100,200 on 100 |
| | expansion | 3,055,300 | 232 | 4.7 | 3,604 on 800 | 1,303 on 500 | 50,000 on 100 |
| 5,000 / 1,000 | address book | 10,027,000 | 1,043 | 20 | 2,004 on 1,000 | 2,002 on 1,000 | 500 on 500 |
| | conjunction | 15,030,000 | 1,103 | 36 | 3,004 on 1,000 | 2,002 on 1,000 | 2,501,000 on 500 |
| | expansion | 23,772,000 | 1,822 | 37 | 6,004 on 1,000 | 3,502 on 1,000 | 1,250,000 on 500 |

A migration cost the same in all three (1,609 rules on 800 switches in the middle size).

Each was then loaded into Open vSwitch 3.1 (user space, 30 ports on one switch) and sent 2,700 first
packets with an empty cache. All three committed the same 3,351 connections. The switch's CPU time
for each packet, which includes injecting it:

| Groups on each port | Address book | Conjunction | Expansion |
| --- | --- | --- | --- |
| 2 | 100 µs | 99 µs | 104 µs |
| 16, the limit | 248 µs | 123 µs | 119 µs |

## Choice

The address book. It installs a third fewer rules than conjunctions, a new port writes a third fewer,
and editing a group costs one rule for each hosting switch whatever the size of the tenant. It also
removes the one join from the incremental compiler: no group depends on another's members.

What it costs:

- Changing a port's groups rewrites a rule on the whole span, even if no rule refers to those groups.
  The others touch only switches that enforce a referring group: 500 against 800 above.
- A packet that misses the switch's cache is tried for each pair of groups: twice the CPU with 16
  groups on both ports, and no difference with 2. Cached packets do not pay.
- It depends on every switch of the span knowing every address. Learning addresses on demand would undo it.

## Wrong guesses

- A third fewer rules should have meant a third fewer bytes. It is 2 to 5%: each group adds 32 bytes
  to the address rule, about what a member's clause costs. The gain is in rule operations, not in traffic.
- Conjunctions should have made a new group rule cheap, since they are linear in size. They were the
  worst: a member's clause lists all its conjunctions, so each one is removed and added again. An
  in-place modify would halve that, to the cost of expansion.
- The first run showed the address book allowing fewer connections with 16 groups, which looked like
  a limit on resubmits. The script had read the switch before its queues had drained. It now waits for
  the packet counters.
