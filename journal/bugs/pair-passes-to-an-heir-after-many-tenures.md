# After 65,519 tenures of a tenant, an heir got a pair's flows again

Status: fixed

**Found by** a study of the known losses, which read it among the limits of [an earlier fix](flows-of-a-pair-pass-to-its-heir.md).

**How it showed.** A port took a pair just before its tenant's 65,519th tenure, and kept it. From then on, the next instance of any other holder got its forerunner's answers. The tenures need not fall within a flow's life.

**Cause.** A rule's priority picks the newest holder, and has 16 bits. The order began afresh, so the old holder hid all later ones.

**Fix.** From feature level 9, the change that ends a round of tenures also gives the tenant's holders the first of a new round, in their order. They keep their revisions. The level's rise does the same for tenants that are past their first round.
Peers then [forget](peers-forget-when-a-pairs-holders-change.md) those ports' flows once. A holder's identity depends on the round, or a port could get back the one that its former guest had.

| Rejected, by reasoning alone | Why |
| --- | --- |
| A second table that finds the highest round | One more rule for each pair, past the frozen estimate, and each would need a mask of its own to keep their keys apart |
| Look again with the earlier rounds barred | It takes a bit of a register for each round, so it ends too |
| Count for each address, and refuse at the end | Each new holder needs a search of its network, and the refusal lasts until all holders have left |
| Count for each network | A subnet can move to another, and take equal tenures there |

**What is left** is [a bug of its own](heir-can-have-its-forerunners-identity.md).

**Test.** `PairHeirsTest.anHeirGetsNoAnswersBesideAHolderFromTheEndOfTheLastRoundOfTenures` fails without the fix. `TenureRoundsTest` has the numbers.
