# One entry to the pipeline

## The problem

The plain compiler, the incremental compiler, its snapshots and the measure of work each had a switch
over the kinds of resource, most with a `default` arm. A new kind would have compiled to no rules in
both compilers, so the test that compares them would have passed. Counts of rules were written out by
hand as well, and had drifted: when groups gained a rule for ingress UDP ports, no count followed, and
a test was loosened instead.

## The choice

`Pipeline.recipe` is the only switch, and has no default. A `Recipe` says where a resource's rules go,
how many there are at the most, what they read, and builds them on request.

| Option | Why, or why not |
| --- | --- |
| Keep the switches, and drop the defaults | A new kind still needs the same logic in four places, and its dependencies in a fifth |
| One function that returns the rules | The logical controller must know a part's cost and switches before it builds anything, and prices must build nothing |
| Rules may read whole resources | Changing a subnet's router would rebuild all its ports |
| **Rules read only a fact that another resource offers** | Chosen. A subnet offers its network. What the rules cannot see cannot make them stale |

The checker uses the plain compiler, which keeps no state, and still works out the span by itself.
A resource has a list of sites, so a second binding is a change to `PortRecipe` and not to the compilers.
Nothing in a recipe names an address.

## What is left outside

`Bill` prices operations, which are not resources yet, so it has a case for each kind. `RuleEstimate`
and `RewriteEstimate` decide refusals in stored logs. They are frozen, and a test holds the first to its
values and to being short by exactly the UDP rule.

Two counts moved. A group with entries is priced at one more rule. The logical controller counted seven
rules for any range of ports, and now counts no more than the range has ports.

## Cost

`experiments/one-entry/CompileCost.java` has two builds take turns on 60,000 ports. They gave the same
bytes. These are CPU times of three runs on a busy shared machine, which differ by about a tenth.

| | Before | After |
| --- | --- | --- |
| A port's move, µs | 10.8, 10.3, 10.8 | 10.1, 10.9, 10.6 |
| One chassis shard's snapshot, ms | 185, 176, 176 | 181, 191, 187 |
| The plain compiler, ms | 122, 121, 118 | 119, 122, 134 |

The first version was about a tenth slower at all three. Facts are now found by a number and not by a
record, and two streams on the path of each change became loops.
