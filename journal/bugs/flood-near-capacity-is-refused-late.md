# A flood near the capacity had over 1% of its refusals come late

Status: fixed

**Found by** `OverloadTest`, repeated on 32 quiet cores with the chassis layer slowed.

**How it showed.** Refusals had a p99 of 1.5 s in one of eight cases. Tern now keeps up with most of that test's load, so it draws 4,000 to 46,000 refusals, and a hundred late ones are enough.

**Cause.** A change stayed past 0.7 s whenever its queue would get through in time at the present speed. Two things could then hold it until 4.1 s.

- The slowed layer stops, while the queue is only a little over the capacity. The model shows this, and we assumed that it was the first failure, whose record was not read.
- After a fix for that alone, one of four cases failed with 117 of 7,109 refusals late. All were of the busiest tenants, at one controller, in one half second, and the queue had room. That fits the bulk lane, which refused only once its line had 256 changes.

**Fix.** Under a heavy load, no change stays past 0.7 s while the layers below are that late, nor an operator's that the bulk lane holds back.

**That was not enough.** Over a thousandth of the refusals still took 4.2 s with the chassis layer slowed. [One verdict for every wait](../one-verdict.md) replaced both cases.

**Tests.** `QuickRefusalsTest.aFloodIsRefusedQuicklyThoughItsLateLayersStop` and `inAFloodNoChangeWaitsLongForTheBulkLane`.
