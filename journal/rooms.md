# Packages by job, and room for both address families

## The problem

`config` had 117 files in one package, `input` 87, the command 59 and `confirm` 42. Everything could reach everything, and the fixes of
0.5.0 had been wired into a few hubs: `InputController` ran thirteen timers, and four classes each had part of the answer to "am I out of touch?".

## Packages

The classes were sorted into jobs from the graph of who names whom, and the arrows that pointed the wrong way were counted. There were
only 27. Half were a constant or a static helper in the wrong class, such as `Schema.Form` and `LookAhead.touch`, and those moved.
The others were one cycle: a kind's schema builds its resource from the change being applied, which asks the schema.

The compiler's own tree then gave the members that another package uses, and only those became public: about 1,270, tests' needs included.
That is the price. Java has no way to say "this module only" short of `module-info`, and `ArchitectureTest` keeps other modules out.
Tests went to the package whose insides they use most. Those of the whole state machine or the whole controller stayed on top.

A wrong guess: that the move would take a redesign. The code had layers already, and nothing showed them.

## Duties and health

A periodic job has `addTo(Duties)`, as a set of calls has `addTo(Routes)`. `ClusterHealth` replaced `Lapses`, `Standstills`, `OtherMembers` and
`Deputy`, and takes its clock and its probe as arguments. `NodeProbes` is the probe, and `UnheardSwitches`, which is about ports, asks it.
`Controllers` is the one answer to who belongs to the cluster, so a map in the log has one place to go.

## 128 bits

| option | |
| --- | --- |
| Two pseudo-fields for the halves, as `XREG0` is two registers | No cost for IPv4, but the codec, the text and the simulated switch must each join the halves again |
| A high half in every term | Chosen. A term grows by 16 bytes, and rules are kept as bytes, so only those being built pay |

The random rules now draw IPv6 too, and found two things on Open vSwitch 3.1:

- `ovs-ofctl` reads a mask that begins with a digit as a prefix length, and then fails. So a term on an IPv6 address takes only a prefix.
- `Shapes` gave a shape to a match of OpenFlow 1.1's fixed kind, whose 88 bytes a switch judges by their values. No rule of Tern's has that kind, so no bundle was
  at risk. It took a rule with an IPv6 address for a spoiled match to have that very length.

`IpAddress` holds either family, and `Cidr` is built on it. A port's address, a tunnel's end and the `ADDRESS` register stay an `int`: every port
keeps an IPv4 address, which stands for it in the rules. Netty's parser refuses `2001:db8::0.0.0.1`, so the JDK's reads addresses.

## Registers

Four pairs of registers share bits. `RegisterLifetimesTest` names each one's writers and readers, and follows the bits through the calls between tables.

The first try listed every write that can reach each read. That was useless for `LEFT`, which 17 tables write. Asking only who can write
*between* a value's writer and its reader leaves few. Those that remain are pinned in the test as `crossers`. They were [checked by hand](bugs/shared-register-bits-are-unproved.md), since the
walk knows nothing of matches, so it takes paths that no packet may take. What the test gives is that a new one cannot come unseen.
