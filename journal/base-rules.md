# Base rules only where they are used

## The problem

The benchmark's 4,000 switches held 3.8 million rules in 0.4.0, 5.5 in 0.6.0 and 5.9 in 0.7.0. The tenants' part stayed near 3.1 million.
All the growth was in the base rules, which every switch held whole: from 159 to 710, and then 784. Every fill, and every reading of a table, paid for them.

## The choice

A base rule belongs to a feature if no packet can get anywhere by it without a tenant's rule of that feature. `BaseRules` decides that from the rule's table and match.

| A switch with | Base rules | It is told by a tenant's rule in |
| --- | --- | --- |
| no feature | 423 | |
| IPv6 | 158 more | `ADMIT6`, `ALIAS` or `SUBNET6` |
| an outside address | 107 more | `OUTSIDE` |
| a balancer | 57 more | `LISTENER` |
| all three | 826 | |

The chassis controller counts those rules for each switch, in one number that adds up as the digest does. It does so in order of group, after any parking.
When a count leaves or reaches 0, the feature's rules join that very update. So a table is still a function of its group, and a change is still whole. The checker keeps the same count from the plain compiler.

At a twentieth of the benchmark, 200 switches ended with 221,087 rules in 0.7.0, 243,310 just before this, and 171,110 after it. That is one run each, with the checker. The full size was not run.

A change that brings a switch its first use is larger by those rules. A dry run does not count them, since they depend on other tenants.

## Options that lost

These were reasoned, and not built.

| Option | Why not |
| --- | --- |
| The state machine records each switch's features | It would count spans for every feature on the apply thread, and wait for level 9 |
| A feature comes to all switches with its first use anywhere | It helps only the plain benchmark, and that first change would reach every switch |
| Each tenant brings its own copy | A switch has 13 tenants |
| All of the balancers' rules go with the feature | Some deal with tagged frames from switches that lag, and with connections that a deleted balancer leaves. Those stay |
| Features for pairs, migration and SCTP too | Their rules guard against what other switches and guests send, and are a few dozen |
