# One owner for a segment, and for each address on it

## The problem

Testers of 0.8.0 made two tenants meet on a physical segment in four ways. [A VLAN](bugs/vlan-passes-on-too-soon.md) and [a pair's address](bugs/virtual-ip-goes-to-another-tenant.md) passed on while a switch still served the last owner.
[A tenant chose a MAC](bugs/tenant-takes-anothers-mac.md), and [an allocation passed for an operator's word](bugs/restore-allocates-a-running-guests-address.md).
Only a port's own address was guarded, as a 28-bit hash in a table that was searched switch by switch. That could not hold a range, [misled `tern addresses`](bugs/held-addresses-are-misreported.md), and [was slow](bugs/provider-ports-stall-the-apply-thread.md).

## The design

`SegmentOwners` has two ordered sets of one kind of entry: a tenant's range, MAC or mere presence on a segment. One set has the pairs that ports list, and the other what has left a switch that has yet to confirm.
Ranges are ordered by prefix length and then by address. So a search for an overlap takes one look-up for each length that occurs, and serves both sets.

`SegmentGuard` judges a change's end state once, on a copy, into which the change's own releases have gone. So the order of operations does not matter, and "in an earlier change" needs no second table.
The options that lost were reasoned, and not built.

### Who waits for a segment

| Option | Why not |
| --- | --- |
| Every tenant, for any other's release | One dead gateway would stop all new floating IPs of a public network |
| Whoever is not among the `tenants` | One tenant's deletion beside a dead hypervisor would stop those that had shared the segment with it |
| The external network, when it is declared or gets a tenant | Narrowing an open network to one new tenant would pass, and cannot be refused, since it is a revocation |
| **A tenant, when it first comes** | Chosen. It passes if the one that left is still listed or still there, or if the network was and is open to all |

### What a pair takes

| Option | Why not |
| --- | --- |
| Refuse to delete the port that reserves it | A pair needs no such port, and a deletion is a revocation |
| A claim in the store for each address | Claims have one owner and one value. Sixteen ports share an address, and a range has many |
| Every address in it | An appliance's `0.0.0.0/0` would take a shared segment whole, at the upgrade |
| **Those in it, if it is a part of the segment's range** | Chosen. Pairs that clash from level 9 stay, since only what is new is judged |

### The rise to level 10

Level 9 noted no segment, pair or MAC, and nothing at all when a router's VLAN or a port's pairs changed. What it did note is used: a datapath with an unconfirmed release.

- It may serve any segment that is gone. So until it confirms, no external network takes a new segment or a new tenant.
- Each pool is hashed, to find the segments of its stand-ins. If the tenant still has that address, the port has only moved, and its values are held. Otherwise the whole range is held for that tenant.

Holding every range for every such switch was simpler, and is what level 6 did. But that goes by the address alone, and so would stop the same private range on every VLAN.
A pair that was only removed, or a VLAN that only a router left, while a switch lagged at level 9, is not seen. The upgrade's steps therefore ask that no switch is behind.

After a restore nothing is held for a VLAN, since an operator always names it, and must do so before the switches are adopted.

## What it costs

This is the apply thread's own time, with 1,333 switches that have confirmed nothing. The two builds ran in turn, twice each, and the table has the last two of three rounds of each run. The machine was crowded.

| | 0.8.0 | Level 10 |
| --- | --- | --- |
| Delete 6,665 provider ports | 86 to 126 ms | 102 to 151 ms |
| Then make 20,000 | 9.0 to 12.8 s | 0.5 to 0.6 s |
| Settle those releases | 7 to 9 ms | 17 to 37 ms |
| Fail over 9,000 floating IPs | 171 to 272 ms | 259 to 377 ms |
| One port of an overlay network | 13.5 to 16.9 µs | 14.3 to 16.4 µs |

A failover pays about 10 µs more for each address. It is now noted twice: by itself alone, for a network that is declared again under another label, and on its segment, where pairs are checked.

## Tests

`SegmentOwnersTest` has the cases. `SegmentModelTest` draws changes beside a lagging switch, and keeps its own record of what each switch may still serve.

## Wrong guesses

The first build took no carried address for an operator's word. A router whose external network is declared again keeps its address on the same segment, and `HeldRangesTest` showed that this must pass after a restore.
The same mistake stayed in for ports: after a restore an operator could not give a network its later VLAN again, so the adoption put its guests back on the old one. A tester of the fix found that.

That tester also found that Neutron goes on allocating within a pair's range, so another project's router was refused for good. On an external network the driver now sends only the range's reserved addresses.
Letting any address that an operator names lie in a range was the other way. But under Neutron every address is named, so a range would have had no owner at all.
