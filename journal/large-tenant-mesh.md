# The full mesh, made cheap

**Problem.** Each port has two rules on every switch of its tenant, and a third with IPv6. So 100,000 ports on 1,000 switches are 200 million rules.
A chassis controller already kept each rule once. But it listed, encoded and compared them again for each switch, and deleted them one by one.

## The limits on paper

A bundled rule is 135 bytes. A bundle costs its driver 23 µs and a simulated switch 42, [whatever it holds](chassis-turns.md). The switch takes 0.33 µs more for each rule.
The machine has 32 cores, of which the switches get about 11, and three chassis controllers with four drivers each.

| | Sum | Limit | Measured |
| --- | --- | --- | --- |
| memory on a node | 200,000 × about 250 bytes, and 27 MB encoded | 80 MB, for any span | heaps of 2 GiB were enough |
| all switches fill: bytes | 27 GB, copied twice at 5 GB/s by 12 drivers | 220 million rules a second | |
| the same: network | three lines of 10 Gbit/s | 28 million | not measured |
| the same: switches | 0.33 µs on 11 cores | 33 million | 20 to 23 million |
| one port changes | 1,000 × 42 µs on 11 cores, and two commits | about 7 ms; 6.5 cores at 100 a second | 15 ms |
| 20,000 ports more | 40 million rules | 1.2 s | 4.2 s, paced before the log |
| 4,000 ports move to another network | 16 million flow-mods | 0.5 s | 1.2 s |
| the tenant is deleted, rule by rule | 240 million flow-mods | 7 s | 49 s |
| the same by mask | 3,000 flow-mods | the switches' own | 3.4 s |

So the switches set the limit, and a real one has cores of its own. On 5,000 switches a bundle for each change would need 32 cores; the [rest between bundles](chassis-turns.md) would merge them.

Open vSwitch 3.1, with 200,000 rules, takes 1.7 s to fill, 1.6 s to delete them one by one and 0.13 s by mask. It takes 0.46 s to list them, and commits nothing meanwhile.
**A large tenant's change waits for its slowest switch, so whatever stalls any one of 1,000 switches now and then is its p99.**

## What was built

| Change | How |
| --- | --- |
| Cookies | A span-wide rule for an address or a location has its tenant's key in the cookie, and eight bits of a hash |
| Pages | From 2,048 span-wide rules on, a tenant is kept in 256 pages by that hash. A change outdates two of them |
| Shared bytes | A page, or a large edit, is encoded once. A switch has a bit for each rule, and a list of those that are at home there |
| Masks | If a large tenant's last update in a bundle leaves the switch, a deletion by cookie in each of three tables stands for all that. A repair does the same for a switch that was away |
| Streamed reading | A listed rule is ticked off in its page's shared index, as it arrives. Only what differs is kept |
| Portions | A table of over 16,384 rules that may be written is checked by the last bits of the cookie, with bundles in between. So does the agent read its peers |

Masks go first in their bundle, inside the same swap. Open vSwitch's loose deletion can miss a rule that the same bundle has added.
The store refuses a rule with another tenant's cookie. `RandomFaultsTest` compares each table with its prefix after every bundle, `FidelityTest` sends masks to both kinds of switch, and `RealSwitchFaultTest` takes a tenant off a real one.

## Each change's gain

`experiments/large-tenant/MeshCost.java` times one thread, with no sockets. The machine was busy, so times are ranges of two rounds, and may be off by a factor of two. Bytes are exact.

| For each rule and switch | Before, ns | After, ns | Before, bytes | After, bytes |
| --- | --- | --- | --- | --- |
| a fill, while the tenant changes: pages and shared bytes | 196 to 285 | 25 to 26 | 109 | 5 |
| a subnet's move: shared bytes | 65 to 75 | 8 to 13 | 75 | 2.5 |
| comparing a dump: the shared index | 448 to 507 | 113 to 120 | 72, and 224 held | 3 to 6, and none held |
| ten small changes in one bundle: cached hashes of keys | 122 to 146 | 87 to 93 | 292 | 87 |

The last row is for ordinary loads. At 9,000 changes a second on a starved machine, cancelling removals against additions was 16% of the drivers' time. In a small, calm cluster it was 5%.
No gain showed there. On 400 switches at 2,000 changes a second, drivers took 0.49, 0.41 and 0.32 cores before, and 0.39, 0.30 and 0.43 after.
Other work shared those five cores, and the answers' p99 was 20, 47 and 2,277 ms before, and 1,351, 1,832 and 62 after. The two were not compared on a quiet machine.

`tern bench --scenario giant --duration 15s` ran three times in turn on each build, on a quiet machine. The last row above, and the index that needs no rule's bytes, came later.
The checker was run on two of the new build's runs, and passed.

| | Before | After |
| --- | --- | --- |
| one port changes, 100 times a second: p99, ms | 32; 31; 45 | 35; 36; 38 |
| its first port on a simulated switch, s | 0.17; 0.13; 0.18 | 0.22; 0.21; 0.22 |
| a subnet moves, s | 1.13; 1.17; 1.22 | 1.09; 1.20; 1.27 |
| 20,000 ports more, s | 4.0; 4.2; 4.5 | 4.1; 4.2; 4.2 |
| one of each layer is killed: slowest change, s | 1.20; 0.67; 1.23 | 1.04; 1.04; 0.38 |
| the tenant is deleted, s | 49; the other two were cut off | **3.4; 3.6; 3.3** |
| all switches restart: million rules a second | not printed | 22.6; 19.6 |
| other tenants' p99 during single changes; during growth, ms | not printed | 16, 15; 90, 80 |

**Only the masks show from end to end.** The guess had been that sharing bytes would shorten moves and growth. It saves the controllers' CPU and memory, but the switches set those times.
A join even became slower, since all pages were encoded before the first was sent. They are now encoded on the way; that was not timed again.

With a real Open vSwitch beside 99 simulated ones, on five busy cores, the tenant's first port there took 1.2 s.

## Options that lost, on paper

| | |
| --- | --- |
| Masks by network, which would change no rule | A tenant of 400 networks needs 800 masks, and each walks a whole table |
| Portions by masks on the match | A rule added by hand may be in none. Every rule has a cookie |
| Reading on a second connection | Open vSwitch has one thread for both |
| Summing a dump's digests against the version | No index is needed, but portions would be of different versions, and a repair needs the rules anyway |
| One rule for a port | The address is found by IP and the location by MAC, since frames also go to appliances and next hops. One rule would save a third of the bytes and half the switches' memory. It saves no bundle, a migration already writes one rule, and the limits above are met without it |

**Costs.** The upgrade rewrites each address and location once, for its cookie. Each portion walks the whole table, for about 32 ms on Open vSwitch, so 16 portions cost it twice a whole dump.

## Limits that broke

- A backlog of a deleted tenant outweighed the small table that would be left, and was dropped for a resync of the large one. It is now weighed against the larger.
- A backlog held 2,048 updates, and 15 s. Either could end during a fill, and cost a reading. The first now grows with the table, and a fill starts both afresh.
- Both replicas often reserve an empty switch. Deleting the other's reservation counted as a repair, so the fill was read back. That, with the readings after lost races, was half the drivers' time in a refill.
- A replica that gives up a switch spares its twin the reading only if its monitor missed nothing. While both watch, one bundle of a few thousand rules overflows the monitor of whichever did not write it.
  So while the giant was written in the region, each stall of a machine had most of a shard's large tables read, 500 to 800 in all. The taker now says from which group it has watched, and a giver that saw the table move past that group has left no gap.
  That cured half of it. The giver's last bundle can also overflow the taker's monitor, so after a large one it keeps watching for 200 ms. The changes of hands were left alone: the stalls are real, and more patience would slow every failover.

## What is left

- Other tenants wait for a large change on their switches, since groups keep their order: 1.1 s for the move, and 3.3 s for the deletion.
- If both replicas of a shard start anew, or a switch reconnects, its whole table is read before a change counts.
- Replicas that race to fill a switch both send it all, and the loser reads it: one switch in seven at most, in one run.
- After a takeover a node checks 200,000 rules a second, so such tables are listed as unchecked for about three minutes.
- One run on 5,000 switches, on separate machines, missed by far: single changes took 744 ms at p50. About 500 tables were being checked meanwhile, which is the likely cause, but was not shown.
