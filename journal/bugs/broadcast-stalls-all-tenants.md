# One tenant with broadcast stopped all installs for up to a minute

Status: fixed

**Found by** testers of the lower layers and of the limits, in 0.8.0.

**How it showed.** With no fault, and within every limit:

- A tenant had 6,000 networks, each with a virtual IP. After it deleted one port, another tenant's change took 60 s.
- A tenant disabled ports of one network of 60,000. Another tenant's change took 22 to 26 s.
- Beside the first tenant, a lost chassis shard took 40 s to heal.

**Cause.** A network's audience was built from scratch, before and after each change, on the logical controller's live loop. That sorted all its ports.
One with an announcer also walked the whole tenant to list the span, and any change of a binding did so for each such network. Snapshots, traces and dry runs made the same walks.

**Fix.** [`Audiences`](../floods.md#audiences-are-edited-in-place) keeps the listeners by network and switch, and a group edits it. A tenant's networks share one rule that lists the span.
A trace compiles only the present switch's list at each step.
On three busy cores, the other tenant's change then took 0.04 s and 0.7 s, and the shard healed in 3.2 s, in one run each.

**Test.** `FloodCostTest` sets the work for a tenant beside that for one of sixteen times its size. `IncrementalCompilerTest` compares the edited audiences with fresh ones.
