# A stream of small changes outran one switch, with no 429

Status: fixed

**Found by** reasoning, when admission was written.

**How it showed.** A switch's line was throttled to about 30,000 rules a second. For ten seconds, 1,000 tenants bound 900 ports a second to it, each with a security group of 70 rules. All 9,000 were accepted, and took up to 34 s.

**Cause.** The state machine counted a change against a switch only if one of its parts wrote over 100 rules there. The common backlog leaves out single slow switches, so that they hold up no other tenant.

**Fix.** From feature level 6 each switch has a second account, for small changes (`FewRules`). They are deferred when that account is full, and still pass large changes. Finding every change's switches would be too slow,
so one change in 32 is counted 32 times, until an account is half full; then all are counted for it. A debt begins only once the layers have passed the change on, so slow layers fill no account.
A change whose small parts add up to over 100 rules for a switch is now large. In the same story 4,468 were accepted, and took up to 7.6 s.

Holding back the tenants of a late switch was thought through, and not built. Each newcomer's first change would pass, and lateness cannot tell a busy switch from a paused one.

**Test.** `LargeChangesTest.norCanChangesOfAFewRules`, and three tests of small changes in `CostTest`.

**Cost.** While a switch is outrun, all its tenants take turns. One that sent five changes a second, more than any other, drew 54 429s and waited up to 13 s from the first sending; before, it waited 34 s. A tenant on another switch drew none.
Below level 6 the fault remains.
