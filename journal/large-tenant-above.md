# A tenant of 100,000 ports, in the input and logical layers

## The problem

A tenant could have 20,000 ports. The region's largest has 100,000 on 5,000 switches. The numbers in `Limits` were easy to raise.
Behind them stood code that treats a tenant as one small piece, because the median tenant has 20 ports.

What a change must cost here is small. A port is about 100 bytes in an input controller and 200 in a logical one, so the tenant is 10 and 20 MB.
One port's change is one record in and a handful out, whatever the span. Only the chassis layer multiplies by switches.

## Costs that grew with the tenant

`ConfigBenchmark#largeTenant` times the state machine alone. These figures are from a busy shared machine. The first column of times is wall time, and the second
the thread's own, so only the large ratios mean anything. The command-line figures are from a cluster of nine controllers on four cores.

| What | Why it grew | Before | After |
| --- | --- | --- | --- |
| a write after any list, trace or `wait=up` | the reader shares the tenant, and the writer copied its two arrays, 15 MB | 6 to 11 ms | 0.17 ms |
| a page of a list, or a 404 with its hint, after a write | all names were sorted again | 70 to 80 ms | 1.2 ms |
| the first edit of a subnet | the index of referrers was built then | 150 to 300 ms | 3 ms |
| deleting the tenant | each port left seven indexes, one cache miss at a time | 1.1 s of CPU | 0.3 to 0.7 s on the apply thread, and some on others |
| a dry run of one port | the tenant was compiled twice | not timed | 0.8 s, with the command's start |
| a trace | 600,000 rules were compiled, and 240,000 decoded for each switch | 9 s | 0.7 s, with the command's start |

- **Records are in pages of 512,** and the index is in 256 parts once it has 4,096 entries. Copies share both. A small tenant has one of each, as before.
- **Each page remembers its own order,** and a list merges them. A persistent tree of names would cost every write of every tenant, and 80 bytes a port.
- **A deleted tenant's own indexes go in one piece.** The four that span tenants are cleared side by side, by the code that fills them at a start. The logical layer drops the tenant and sends only leaves.
- **A dry run compiles** what the change writes, and whatever reads a fact that differs. It still decodes every port.
- **A trace compiles a port** once it sends, or once one of its addresses shows in a header or register. It too decodes every port.
- **`ip=`, `mac=` and `iface_id=`** in a tenant's list use the indexes that keep them unique. `label=` and `subnet=` still read every port.

## The limits

They change at feature level 7, so older logs replay to the same refusals.

The old bound "on one switch" added up the local rules of all switches, which is 600,000 for this tenant. It is now two bounds: what a joining switch must take (400,000), and
what the controllers hold (1,500,000). Real Open vSwitch takes 200,000 rules in 1.7 s.

The limit on one change stays 23 million, but a copy of a shared rule counts a third. On 32 cores a move of 16 million copies took 1.1 to 1.3 s, so the 69 million that are allowed should take about 5 s.
That refused the region's largest tenant the move of a subnet of 4,000 ports, which is 80 million copies. Chassis controllers share those, and their number grows with the switches.
So above 4,000 switches a copy counts less in proportion. A higher limit for all would let one machine take over 10 s. Counting the map's nodes would make a refusal depend on where things run.
A switch that leaves counts nothing, since it gets a few deletions by mask. Deleting one tenant is never refused.

## Bursts

An autoscaler's 20,000 ports are saved far faster than their 40 million rules are written. Admission lets the lower layers hold 2.5 s of work,
and a switch takes its groups in order. So other tenants' p99 was 2.8 s meanwhile, on the busy machine.

| Option | Verdict |
| --- | --- |
| a shorter backlog for all | no: the 2.5 s are what carries a failover without refusals |
| the budget for large changes | no: each of these changes is small, and a full account of small changes defers everyone's |
| the tenant's share | no: a compute service binds the ports, and has none |
| **a window for each wide tenant** | it may be 800 rules ahead of each switch. The rest waits before the log, where others pass |

With the window, the 20,000 ports took 4.1 to 4.2 s on a quiet machine, and others' p99 was 80 to 90 ms. On the busy one it was 7.6 s and 280 ms.
A change that is not yet applied counts two rules for each operation. That is a guess, which admission otherwise avoids: without it, 256 batches would go at once.

Three prices were wrong too. One port on 1,000 switches counted as bulky, so the tenant would have made one change at a time whenever anybody's large part was late.
A switch that joins was charged as if its 200,000 rules were compiled again, which was more than a tenant's whole burst.
A deletion by mask counted as if each rule went by itself, though Open vSwitch takes 0.13 s for it in place of 1.6 s. It now counts a tenth.

## What stays

Other tenants wait while one large change is written to their switches. Each switch holds a prefix of the log, so nothing above the switches can let them pass.
They also wait while the apply thread deletes the tenant. Leaving its ports behind, to be swept later, would end that. But allocation would then have to evict them
in a way that every replica repeats, and the event must still name each. That was not built.

Refusing to move a subnet of 96,000 ports takes 0.4 s, since the count comes last.

## How a change's rules are counted

The limit bounds the controllers' work for one change. It is `rules_per_change` in an input controller's `/status`.
Each rule added to a switch or removed counts 1, a third if all the tenant's switches have it, or 5 for a security group's.
In a cluster of over 4,000 switches, that third shrinks in proportion, since more chassis controllers share the work.
Each distinct rule counts 30 more, and the shared rules of a switch that the tenant leaves count nothing.
